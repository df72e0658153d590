# F950: The memory budget could exceed what the kernel allows

**Found by** a model-written test, and for the rest a model-written review.

**How it showed.** A control group's limit of four times the machine's memory gave a budget of 504 GiB on 126 GiB. The budget also ignored `memory.high`, the gauge ignored swapped pages and socket buffers, and it read 0 without a free descriptor.

**Cause.** The library uses the machine's memory only after an error, and reads only `memory.max`. The gauge opened a file for each measurement.

**Fix.** The budget is the least of the machine's memory, and of `memory.max` and `memory.high` along the hierarchy. A larger setting gets a warning and has no effect. The gauge keeps its files open, and adds swapped pages.
It adds a control group's sockets only if the budget is that group's limit. Under a smaller setting, they may belong to other processes.

Only version 1 of control groups was available, so `memory.high` and the sockets are tested with files alone.

**Cost.** None measured.

**Tests.** `TestBudgetIsTheLeastLimit`, `TestUsedBytesIncludeSwapAndSockets` and `TestGaugeNeedsNoFreeDescriptor` in `memory`.
