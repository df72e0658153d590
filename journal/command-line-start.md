# The command line's start

**Problem.** In `quorate bench interfaces`, the worst gap between the interfaces was the command line: 41 ms for a `GET` that takes 0.75 ms through RESP.
In a profile, kong took 27% to build its model of every command and flag, and the collections of that garbage about 25%. The packages' initializers took 15%.

**Decision.** The parser gets only the top-level command that the first argument names, through `kong.IgnoreFields`. Any other first argument gets the whole model, so the help and the suggestions are unchanged.
A failing `get` fell from 56 and 58 ms of CPU time to 21 and 20, in alternated runs on a shared machine.

Medians in ms afterwards, from one run with three nodes on tmpfs and four cores of a shared machine:

| Request | RESP | HTTP | Go client | Command line |
|---|---|---|---|---|
| `GET`, 200 B | 0.48 | 0.73 | 0.52 | 17 |
| `GET`, 1 MiB | 5.4 | 9.7 | 3.5 | 31 |
| `RANGE`, 10,000 rows | 27 | 45 | 37 | 95 |
| `CHANGES`, 10,000 | 38 | 22 | 38 | 98 |
| `PUT`, 200 B | 0.57 | 0.96 | 0.71 | 24 |
| `PUT`, 1 MiB | 8.3 | 11 | 7.7 | 38 |
| `TXN`, 1,000 puts | 4.9 | 9.6 | 7.1 | |
| `PATCH`, 1 KiB; 1 MiB | 0.72; 14 | 1.1; 14 | 0.61; 15 | 17; 34 |

**What remains.** The rest is mostly page faults and the initializers of the server's libraries, which only a separate client binary would avoid.
The command line also adds about 4 µs to each of many rows, which was not profiled.
