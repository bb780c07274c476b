"""Two ways to run a swarm for a test, and the attackers that join either.

On real processes, as `swarmgrad local` does:
    plan, scenario, sites, budget, swarm    what to run, where, and the run's folder
    launcher, crew, nursery, process        starting the peers and waiting for them
    faults, links                           a scenario's events, and its slow or cut links
    watch, progress, chronicle, report      following the logs, and report.json

In one process, on a seeded clock:
    simulator, hosts, wires, fakes          the machines, their network, signatures and disks
    schedules, mishaps, promises            random faults, and a check of each promise under them
    watched                                 a swarm under that check, for faults that a test scripts

For both:
    attacks, drill                          hostile peers, and one for an organizer's own run
    records, shift                          what went into each step, and how far attackers moved it
"""
