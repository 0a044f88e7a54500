# Where the time goes in the main job

## The questions

One machine has neither the disk nor the cores for these.

1. In the whole hour at full size, on 27 servers of two cores, how far is each phase from the least time that those machines need? What do they do meanwhile, and why are the last ones last?
2. Where does the system give way at ten times the load? Six servers of four cores take their share first, 56,250 jobs/s, and then 48 take all 450,000.
3. Do seats in the map and the stream of young jobs shorten the waits on such machines? The incident is cut to eight minutes for that, with a server killed, a zone cut off and three servers joining.

A [bare program](three-machines-bare.java) runs first on the same machines, to give the limit for one request.

Six such servers do not carry their share of 450,000, but do carry 31,000 jobs/s. So the large run asks whether 48 servers and 30,000 workers carry the same load a server, 250,000 jobs/s, and then what 350,000 does.
