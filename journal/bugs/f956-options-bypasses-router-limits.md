# F956: `OPTIONS *` held a router's connections without a login

**Found by** a model-written test.

**How it showed.** 15,960 of 16,000 such connections were open after 150 s, and the router had grown by 421 MiB. Release 0.4.0 kept none.

**Cause.** `net/http` answers that request without calling the handler. Since routers serve the API, only the handler closes a connection that has not logged in.

**Fix.** The servers of nodes and routers disable that shortcut. The request gets status 400, and its connection closes.

**Test.** `TestOptionsRequestReachesTheHandler` in `httpapi`.
