# No peer could link under conda-forge's Python (OU1)

Found by a test of the code against its libraries. `doctor` saw nothing wrong.

**Cause.** Those builds lack `socket.TCP_NOTSENT_LOWAT`, and each connection raised `AttributeError`.

**Fix.** Linux's number for that option is used if the name is missing. `doctor` now makes a real link on loopback and sends a blob over it.

**Test.** `test_peers_link_without_the_socket_options_that_some_builds_of_python_lack` in `tests/cli/test_doctor.py`.
