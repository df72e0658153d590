# Checks of 0.5.0: waiting requests, and batched reads

A model that had written neither [change](slow-requests.md) to [the request path](batched-reads.md) reviewed and tested both.
