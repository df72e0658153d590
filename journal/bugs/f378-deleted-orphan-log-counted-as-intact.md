# F378: the simulator counted a disk without its orphan log as intact

**Found by** seed 377188 at commit 52c293b4: "b1 rejected an intact disk".

**Cause.** It is an error of the injector. A repair had left b1 an orphan log of the current epoch. The injector deleted it while that epoch had no table grant, so no start needed the file, and the disk kept counting as intact.
The epoch then got a table grant, and b1 crashed before its next stamp. That stamp still named the file, so the node was right to reject its disk.

**Fix.** The oracle accepts a rejection only if its reason names the deleted file, the disk's stamp and state need that file, and no other file has its entries (`isCausedByDeletedOrphanLog`). The injector records no loss of an incarnation, so the oracle excuses no lost write for it.

**The first fix was too wide.** It marked the disk as an old one. A model-written review found that this excused every later rejection of that disk, whatever its reason, and kept all further file faults away from the node.
A second such review found that its replacement still ignored the reason: while the stamp named the file, any rejection passed, even if the log had the file's entries.
The seed fails at its commit, and passes there with the present rule.
