# Where the time goes

**Status: current.**

## A question for many machines

One machine holds about 200 peers of this size, and format 7 has run with at most 100 real ones. Where does a step's time go among 1,800, mostly behind NAT and with 270 attackers? Do they keep stepping at all?
