# F260: F233 remained under a controller of 0.3.0

**Found by** a model-written test of the fix for [F233](f233-nearly-dead-link-from-controller.md), on real processes.

**How it showed.** During a rolling upgrade, an upgraded member behind a link of 200 bytes/s learned of a failover 5 to 35 s late. With all nodes on 0.3.0 it took under a second.

**Cause.** The member counted the bytes of an incomplete message as hearing the controller. A controller of 0.3.0 measures no rate, and relays only for a member that does not hear it.

**Fix.** Toward a controller whose direct heartbeats carry no measurement, only whole messages count. The delay was then 0.2 s in three runs.

**Cost.** Under such a controller, a full link gets copies as it did in 0.3.0.

**Test.** `TestIncompleteMessageCountsOnlyForAControllerThatMeasuresItsLink` in `internal/control`.
