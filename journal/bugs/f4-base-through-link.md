# F4: `backup --base latest` recorded the link's name

**Found by** a model-written review.

**Symptom.** After the link moved, the increment failed with "is not the base of", and `prune` did not protect its real base.

**Cause.** The manifest stored the last element of `--base`, and readers and `prune` followed only that name.

**Fix.** `backup` resolves links before it records the name. That alone would leave the chains of 0.3.0 broken, and a renamed base too. So the name is now only the first candidate:
a reader then takes any backup in the same directory with the recorded cluster ID and position, and `prune` protects bases by those two ([F3](f3-prune-through-link.md)).

**Cost.** No format changes. A `--base` whose link leads out of the new backup's parent directory is refused.

**Test.** `TestIncrementKeepsItsBaseWhenNamesChange` in `internal/node`.
