# Deciding whether one rule implies another

## Problem

Implication decides whether a step is a real fallback, whether it respects a table's minimum rule, and whether it needs a table
grant. A false "yes" would skip a grant and endanger data. Clients send inline scopes, so the time must be bounded at 64 nodes.

## Options

- **Compare term by term.** It misses that `MAJORITY FOR EACH GROUP IN CLUSTER` implies `MAJORITY CLUSTER`. Not built.
- **Enumerate node sets.** Exact, with 512 sets at 9 nodes but a billion at 30. It is the tests' reference.
- **Search for a counterexample,** treating nodes that belong to the same terms as interchangeable and pruning with the cost of
  disjoint unmet terms. It stops after 2,000 steps and then answers "no", the safe answer. This is in use.

## Evidence

Each test run compares the search with enumeration on 14,400 random pairs of rules over 9 nodes. With 21 groups of three it still
proves that a majority of each group is at least 42 nodes. `scope explain` derives its copy counts from the same search, so it can
understate them but not overstate them.

Canonical text can be longer than its input, so a scope near the size limit compiled to text that no longer compiled. The limit now
applies to both. After that fix, 613,000 fuzz inputs found no failure of the round trip.
