# The package tree

**Problem.** 58 sibling directories showed no architecture, and 22 packages imported `control` for its state alone, so the store and the
certificates depended on Raft. The server's binary, 54.5 MB, held the fault suite, Porcupine and a plotting library with its fonts.

**Method.** A throwaway program moved declarations by their type information, exported what crossed the new boundary, and qualified each use.
No behaviour was to change, so the simulator checked it: the traces of seeds 1 to 200 are the same, byte for byte, before and after.

| Obstacle | Choice |
|---|---|
| `View`, `LogReport` and `Link` join `control` and `engine`, which may not import each other | They are in `metadata`, with the state that they carry |
| Request batches carry `storage.Value`, but codecs lie below storage | `Value` and `ReadOptions` moved to `storedvalue` |
| A fence's test of a log entry made `metadata` import a codec | It moved to `merge`. The linter found this |
| `dev` and `bench` are commands that need `devtools` | `cli` is one level above `devtools`, not beside it |
| A package named `listener` was shadowed by `net.Listener` variables in eight statements | It stays `clientlistener` |
| The fault suite starts its nodes as copies of its own executable | `quorate-verify` has hidden `serve`, `router` and `bench` commands. Finding `quorate` on the `PATH` could have tested another build |

`metadata` exports about 40 identifiers that only `control` uses: the proposals and their transitions. Its tests and those of `control` each have
a copy of two small fixtures, because a shared test package would import `metadata` and so could not serve its internal tests.

The server is now 45.6 MB.
