# Where the time goes

**Question for separate machines.** On one machine a sync is free and a hop takes microseconds. With a machine and a disk for each node, how far is the main job from what those machines allow,
what do they do meanwhile, which node is last and why, and at which load does the system break first? The smallest set that answers this has nine data machines, a witness and ten machines for the clients and their routers.
