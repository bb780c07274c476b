# The hard cases among 1,000 real peers

## Questions for many machines

One machine holds about 400 small peers, and the simulator has no processor time. So these questions need many machines.
Release 0.5.0 was measured by an independent test on 32 machines of 8 cores, with the case `collective` at 1,000 peers and 1M floats. The same size is the smallest that compares with it.

1. How many calm steps does a step take under `last-moment`, while 2% come and go each minute? It was 2.9, and the aim is 1.5.
2. How long is a step at night under `abstain`, when the honest who stay are barely a quorum? It was 47 to 159 s, and the aim is 17 s.
3. When does the first step come after a power cut of all, with the attackers silent? It came after 114 s, or 227 s if 15% stayed away. The aim is 45 s.
4. Is any honest member benched for breaks or restarts alone? There were 92.
5. Do 1,800 peers make 90 batches a second while 2% come and go? They made 58, on 80 machines of 8 cores.
