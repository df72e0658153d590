# F1011: over HTTP, the fields of a row at the nesting limit came back as a string

**Found by** a model-written test.

**How it showed.** `POST /v1/get` with `"fields": [""]`, for a row with 128 levels, returned a JSON string that held the expected object's text.

**Cause.** The projection has 129 levels. The reply parsed it again under the limit for rows, and fell back to the form for a value that is no document. A query shared that code.

**Fix.** A projection is always an object, so it is embedded without a parse.

**Test.** `TestProjectionOfARowAtTheNestingLimitIsAnObject` in `httpapi`.
