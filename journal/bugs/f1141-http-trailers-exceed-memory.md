# F1141: Announced HTTP trailers killed a node or a router

**Found by** a model-written test of the fix for [F1070](f1070-incomplete-http-headers-exceed-memory.md).

**How it showed.** 3,000 connections each sent a chunked request whose one `Trailer` field named 3,900 trailers, and no body. That killed a node or a router of 400 MiB.

**Cause.** `net/http` moves those names to a map of their own. The header then had few fields, so its charge ended.

**Fix.** No handler uses trailers, so the server drops that map before the handler runs, and the trailer fields once the body has ended. Charging them would keep them for nothing.

**Cost.** A request with a chunked body, or one above 4 KiB, takes two more allocations.

**Test.** `TestTrailersAreNotRetained` in `httpapi`.
