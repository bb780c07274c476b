# One liar's refusal ended a watcher while its honest contact restarted

**Found by** an independent test of admission (S14).

**How it showed.** A hostile member kept calling a valid line withdrawn. When the one honest dialable member was down for two seconds, the watcher exited.

**Cause.** A refusal was final once every dialled link had given it, and a contact that is down has no link.

**Fix.** A guest that has been served before exits only if the organizer is among those that refuse it, or if no dialable member and no earlier server is out of reach. Otherwise it reports the refusal and goes on trying.

**Cost.** While the organizer and any dialable member are out of reach, a guest whose line was really revoked keeps running, and is served nothing. A first `join` that nobody has served yet still exits if all that answer refuse it, so that a bad line gets a quick error. A liar can cause that while no honest contact is up, and the volunteer must then run `join` again.

**Test.** `test_a_liars_refusal_ends_no_watcher_whose_honest_contact_is_down` in tests/protocol/test_guests.py.
