# Tests for the faults of 23ab9a7

A test that has never failed may check nothing. So each one below ran against the parent of its fix, and failed in an assertion. For those marked *adapted*, a field or helper
that the fix adds was removed from the test first. Those marked *mutation* do not compile there, and ran with the fix disabled instead.

| Fault | Fix | Test |
|---|---|---|
| A successor commits a write that met no floor | 634beac | `TestCrashedLeaderLeavesNoWriteThatMetNoStep` |
| A restore silently lacks a suspended write | 55a2b77 | `TestRestoredClusterReportsSuspendedWriteAsLost`, adapted |
| A recent image hides a loss; seed 66944 | 24be396 | `TestRecentImageOfADeclaredNodeGetsALossRecord` |
| A router adopts another cluster | c89252c | `TestRouterAndClientIgnoreAnotherClusterOnANodesAddress` |
| A committed write's resend is `REFUSED` | a5dacf9 | `TestResendThroughAnotherProcessIsNotDenied` |
| A late resend takes effect twice | 8449411 | `TestResendLongAfterTheRetentionIsReplayed`, adapted |
| An administrator cannot ask for another user's ID | fc3d0a6 | `TestAdministratorSettlesTheRequestOfAnotherUser`, adapted |
| A refused `HELLO` leaves RESP2 | 1cd2011 | `TestTransientFailureOfHelloLeavesNoConnectionInRESP2` |
| A minority reports that there is no leader | ca0b244 | `TestReportsGiveTheMajoritysViewOrSayThatItIsUnknown` |
| A sole member's clock deletes rows early | 23b4e44 | `TestSoleMemberKeepsRowsAcrossRestartsWithWrongClock` |
| Pools that time out get no goodput | 6f29687 | `TestPoolsRecoverFromOverload`, mutation |
| One user's backlog holds another's writes | 6f29687 | `TestBacklogOfOneUserHoldsNoCallOfAnother`, mutation |
| Handshakes starve established connections | 56f7bbc | `TestHandshakeOfAClientThatHasDisconnectedDoesNoWork`. It covers the wasted handshakes; [recovery](overload.md) is still slow |
| Aborted overwrites have a quadratic cost | 634beac | `TestAbortsLeaveOneBlockerForEachKey`, mutation |
| A lone node of its group leads | 784a85b | `TestElectionAvoidsAGroupThatCannotMeetItsFloor` |
| A router repeats every consumer's command | 3a1dbee | `TestRouterBoundsTheCommandsThatItRelays` |
| A replaced peer connection is slow, and loses messages | b6a8f57 | `TestResetConnectionsLoseAndRepeatNoMessage`; `TestShortPartitionEndsWithinTwoStallTimeouts`, at 23ab9a7 |
| A cursor that one node lacks is refused | 3a1dbee | `TestCursorIsServedByAnyNodeThatRetainsIt` |
| One user moves another's traffic | 73a92c2 | `TestRoutesOfOneUserAreInvisibleToAnother`, removed with the routes. `TestNodeThatOneUserAvoidsKeepsAnotherUsersNode` covers what remains |
| Seed 84030 | 5dcb604 | `TestDepartingMemberAnswersNodesThatForgotItsDeletion` |
| Seed 52877, an error of the simulator | 79342cb | `TestRepeatedImagesLeaveTheFenceToTheOperator`, mutation |
| Seed 58500 | 564a535 | `TestJumpOfTheLeadersClockMovesNoFrameAhead` |
