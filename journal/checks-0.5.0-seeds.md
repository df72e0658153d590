# The seeds of the release

The last change of the commit, election or membership rules was 19f9c5d4 (F780). These seeds followed it, in batches of 2,000 and without a repetition.

| Commit | First seed | Seeds | Failures |
|---|---|---|---|
| 5bb43a8e | 1,010,052,000 | 6,000 | None |
| cd371631 | 1,010,058,000 | 20,000 | Six, all from the first fix of [F860](bugs/f860-read-replica-restores-a-destroyed-frame.md) in the oracle. They pass with the second |
| 110574ef, which has the monitor's last change | 1,010,078,000 | 28,000 | None |
| 4d058ec8, which limits relayed frames | 1,010,106,000 | 12,000 | None |
| 04b1068f | 1,010,118,000 | 110,000 | 1010168906 was F880, a loss record that omitted tables. 1010186488 was F881, an error of the simulator, whose trace showed F882 |
| a1bf190f, where those frames grow with the rate | 1,010,228,000 | 14,000 | None |
| 392d73f0, which fixes F880, and is the release's code | 1,010,242,000 | 30,000 | [F883](bugs/f883-fence-stays-after-a-gap.md), an error of the simulator, and [F884](bugs/f884-promotion-does-not-end.md), an outage. Both are open |

Before 19f9c5d4, 90,000 further seeds from 1,000,000,000 and 1,010,000,000 had one failure, which was F860.
These seeds thus showed three faults of the product, F880, F882 and F884, so more seeds would probably find more.
