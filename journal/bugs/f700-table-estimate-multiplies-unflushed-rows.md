# F700: a table's estimate multiplied the rows that awaited their flush

**Fixed** before 0.5.0. It explains the one reading of 1.41 in [the first measurements](../table-sizes.md).

The estimate scales a scanned sample by its share of the file bytes. Between a drain and the end of its flush, the drained rows are in Pebble but in no file.
With ascending keys they all lie at the end of the last range, so its sample had many rows for few bytes. During an import of 2.5 million such rows, 1 of 439 readings was 1.92 times the truth, and with the flush blocked it was 2.42.

The rows before the first and after the last flushed key now have ranges of their own, which are counted exactly. The same import then gave 494 readings between 0.94 and 1.14.
Waiting for the flush was rejected: it does not end on a full disk, when an operator needs the sizes most.

**Test.** `TestRowsThatAwaitTheirFlushAreNotExtrapolated`.
