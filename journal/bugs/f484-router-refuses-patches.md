# F484: a router refused every `PATCH` and `IF`

**Found by** the first run of the fault suite with patches. No release had it.

**Cause.** The service checked the cluster version in the control state. A router gives its service a reduced state without that field, which reads as version 3. The unit tests used a node's service.

**Fix.** The gateway checks it, with the state in which it sends the batch.

**Tests.** `TestDocumentsThroughANodeAndARouter` and `TestPatchIsSentOnlyFromClusterVersion5On`.
