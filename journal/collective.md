# 1,800 real peers

**Status: current.**

## A question for many machines

Few trainers have never run beyond 250 simulated peers, and pooled relays never on real ones. One machine holds about 200 peers of 10M floats.
So does a swarm of 1,800, mostly behind NAT and with 270 attackers, keep its promises through a night, a power cut, a lost site and an amendment? And how long are its steps?
