# Where the time goes

## Release 0.3.0

**Question.** With 4,000 real sites on separate machines, how far is the response over all setpoints from its limit, and
do the machines compute, send or wait meanwhile? One machine cannot say, because 125 sites per core delay each other.
The smallest cluster that leaves the cores mostly idle has 40 machines of 4 cores, and one of 8 for the gateways.
