# Ten times the load, and calm faults: the second answer

These need real machines, since one machine has neither their network's cost nor neighbours that take its CPU. Each question was written down before its run.

1. What do six servers of four cores carry for 3,000 producers and 3,750 workers, and what does the bare program carry there? Where does their CPU go?
2. Once work is placed by each machine's room, are faults calm on 27 servers of two cores? The old and the new build run the eight-minute incident in turn, on the same machines.
3. Do 48 servers of four cores then carry ten times the load, or what do they carry?
