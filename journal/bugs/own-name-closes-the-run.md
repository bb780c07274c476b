# A server's hosts file founded a run that nobody could join (NE10)

**Found by** an independent test of the network, on a server that resolved its public name to 127.0.1.1, as Debian does.

**Cause.** Such an answer says nothing about what others get, and `locate` guessed a private network.

**Fix.** Such a name now counts as on the internet, unless it ends in a domain that is only used locally, such as `.lan`. That is also the guess under which peers dial the fewest addresses. A successor keeps its run's network, unless it is given an address.

**Cost.** For a private network with such a name, the organizer must give an IP address.

**Test.** `test_the_organizers_address_sets_the_network` in tests/cli/test_addresses.py.
