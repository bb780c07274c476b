"""Agreement on one block: Tendermint's rounds, votes and timeouts."""
