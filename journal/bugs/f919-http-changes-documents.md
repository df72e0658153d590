# F919: HTTP changed or refused some documents

**Found by** model-written tests, as a new user and against the libraries' documentation.

| How it showed | Cause | Fix |
|---|---|---|
| The document `{"Base64":"aGk="}` was stored as `hi` | The test for the form of bytes ignored the letter case, as the decoder of requests does. `import` had its own test, which did not | One test, `strictjson.IsDocument`, for both. A name inside a value is data, and matches exactly |
| A put with the member `Value` failed once its document had 1,001 elements | The size check skipped only `value`, although the decoder takes any case | It matches names as the decoder does |
| `as_json` returned a row of 400 KB as 1.4 MB, which a put refused | `encoding/json` escapes `<`, `>` and `&` also in the output of a `Marshaler` | Replies escape nothing for HTML. They are `application/json` with `nosniff` |

**Cost.** A program that sent a value's bytes as `{"Base64": ...}`, which the manual never allowed, now stores that text.

**Test.** `TestValueMayBeADocument` in `internal/frontend/httpapi` has all three.
