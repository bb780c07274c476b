# Rounding costs some models over 2% of their loss

**Found by** the project's own records (K22), in [parity.md](parity.md).

**How it showed.** A pretrained text encoder was 1.6 to 5.6% worse.

**Cause.** It is inferred to be the packing of gradients.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
