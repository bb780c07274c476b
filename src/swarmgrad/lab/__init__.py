"""Two ways to run a swarm for a test, and the attackers that join either.

local, links                    real processes, as `swarmgrad local` starts them, and their slow or cut links
internet                        houses behind real kernel NAT, with shaped lines, in network namespaces
simulator                       the same protocol in one process, on a seeded clock
schedules, mishaps, promises    random faults in the simulator, and a check of each promise under them
lifetimes, amendments           longer schedules, of a collective that grows and sleeps or is amended
watched                         a simulated swarm under that check, for faults that a test scripts
attacks, drill                  hostile peers, and one for an organizer's own run
records, shift                  what went into each step, and how far attackers moved it
steering                        a simulated swarm under attackers that only choose among true values
"""
