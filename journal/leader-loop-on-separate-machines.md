# The leader's loop on separate machines

**Problem.** On separate machines, 0.5.0 gave only 55% strict receipts at 90,000 writes/s without a fault, where a model without a database gave 99%. Its loop took 9.5 µs a write there, and 2.5 at the ceiling on one machine.

**Question for separate machines.** What makes up those 9.5 µs, and which of the leader's queues use up the scope's 20 ms? One machine has faster processors, no tunnel and no sync, so it cannot say which of those matters.
The smallest set that runs the main job has nine data machines, a witness and ten machines for the clients.

**Second question.** Which shape of the loop keeps receipts strict when the leader is short of capacity? The first set had only fast processors, so the leader gets three cores, or twice the load.

**Third question.** Two runs of one build differed by 40% in the sequencer's time, so separate runs cannot rank the shapes. Which wins when they alternate every second within one run? And are the lags of 200 ms under direct fan-out BBR's probes?

**Fourth question.** How do the result and 0.5.0 compare with the model on one set, in health, under both faults, with documents and with 200 routers?

**Fifth question.** Do a slow disk, a capped link and a starved CPU replace the leader within 3 s there, and do writes return within 5 s after a power loss of all members?
