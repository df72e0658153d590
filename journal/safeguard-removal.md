# What notices the removal of each safeguard

The output of `quorate-verify mutate` at `92a4ccb`, with later rows added as their safeguards were. Most ran 800 seeds. A checker of "none" means that
only a directed test notices.

| Safeguard removed | Checker of the first failing seed | Failing directed tests (at most two) |
|---|---|---|
| `confirm_after_fsync` | `receipt` | AttemptWithoutSinceCannotOutlastItsID, AwaitOfTrimmedWriteKeepsMinimumRule |
| `leader_counts_after_fsync` | `receipt` | Case04, Case13 |
| `receipt_names_met_step` | `receipt` | Case01, Case07 |
| `receipt_names_rule_leader` | `receipt` | Case25 |
| `visible_waits_for_apply` | `receipt` | AbortedOrphanIsNotMerged, AddedMemberDoesNotTakeRemovedSlot |
| `minimum_rule` | `floor` | AwaitOfTrimmedWriteKeepsMinimumRule, InheritedWriteGetsNoReceiptBelowMinimumRule |
| `abort_record_is_safe` | `no_effect` | AbortedOrphanIsNotMerged, Case05 |
| `commit_index_awaits_abort_record` | `apply_order` | none |
| `dependencies` | `serializability` | Case08, Case16 |
| `overlay_outlives_prefetch` | `at_most_once` | LiftAwaitsEarlierPrefetch, OpenBatchKeepsTheWritesThatFollowItsPreparation |
| `preparation_has_no_gap` | `serializability` | PreparedBatchSeesWritesThatAreEvictedBeforeItIsOpened |
| `overlay_outlives_preparation` | none | OpenBatchKeepsTheWritesThatFollowItsPreparation |
| `checks_follow_catalog` | none | OpenBatchIsCheckedAgainstALaterCatalog |
| `request_id_lookup` | `final_outcome` | Case25, ConflictAbortsWithTheWriteThatItRead |
| `spill_ends_with_epoch` | `receipt` | SpilledOrphanIsNotTakenForCommitted |
| `truncation_drops_abort_records` | `apply_order` | AbortedOrphanIsNotMerged |
| `handover_aborts_unmet` | none | HandoverAbortsWriteThatMetNoStep |
| `failover_aborts_unmet` | `floor` | FailoverAbortsWriteThatReportsProveUnmet, OrphanOfAbortedInheritedWriteIsNotMerged |
| `failover_abort_needs_proof` | `apply_order` | Case14, Case28 |
| `failover_aborts_last_epoch` | none | LaterFailoverKeepsServedWrite |
| `failover_aborts_dependents` | `serializability` | FailoverAbortsWriteThatReportsProveUnmet |
| `merge_skips_revoked_dependency` | `serializability` | OrphanOfAbortedInheritedWriteIsNotMerged |
| `receipt_waits_for_minimum` | none | InheritedWriteGetsNoReceiptBelowMinimumRule |
| `trimmed_await_waits_for_minimum` | none | AwaitOfTrimmedWriteKeepsMinimumRule |
| `outcome_states_granted_rule` | none | OutcomeStatesRuleMetSoFar |
| `suspension_record_is_safe` | `apply_order` | none |
| `new_dependent_is_suspended` | `apply_order` | DependentsOfSuspendedWriteFollowIt, FailoverDropsSuspendedWrite |
| `overwrite_follows` | `apply_order` | OverwriteFollowsPredecessorOfAbortedWrite, OverwriteFollowsSuspendedWrite |
| `overwrite_bypasses_abort` | `apply_order` | OverwriteFollowsPredecessorOfAbortedWrite |
| `dependents_are_suspended` | `apply_order` | none |
| `copy_is_safe` | `progress` | ResumedWriteWaitsForItsCopy |
| `resume_ends_chain` | none | BusyKeyLeavesSuspension |
| `abort_names_copy` | `no_effect` | none |
| `visible_awaits_copy` | `receipt` | DependentsOfSuspendedWriteFollowIt |
| `overlay_supersedes_intent` | `serializability` | none |
| `epoch_drops_intents` | none | FailoverDropsSuspendedWrite |
| `local_read_avoids_intent` | `after_read` | WaitingWriteHoldsOnlyItsKeys |
| `hint_follows_copy` | none | HintFromBeforeACopyIsIgnored |
| `merge_counts_resumed` | none | OrphanOfResumedWriteIsMerged |
| `weak_step_needs_grant` | `loss_record` | AfterReadIgnoresHintFromBeforeMerge, Case01 |
| `grant_counts_eligible_nodes` | none | IneligibleNodeDoesNotMeetGrant |
| `grant_lists_tables` | `loss_record` | none |
| `grant_commits_before_use` | `loss_record` | AfterReadIgnoresHintFromBeforeMerge, Case06 |
| `closing_grant_is_unused` | `apply_order` | Case29 |
| `close_awaits_log_grant` | `durability` | AbortedOrphanIsNotMerged, Case13 |
| `close_earlier_awaits_epoch_start` | `durability` | Case28 |
| `serve_after_close` | none | Case10 |
| `grant_sequence` | none | Case12, Case12 |
| `earlier_grants_stay_open` | none | Case12, Case28 |
| `lease_check` | `single_leader` | Case02 |
| `lease_drift_margin` | `single_leader` | none |
| `promise_never_shortens` | none | ShorterHeartbeatKeepsEarlierPromise |
| `promise_fits_restart_wait` | none | ShorterHeartbeatKeepsEarlierPromise |
| `lease_shrinks_gradually` | none | LaterPromiseNeverEndsEarlier |
| `lease_follows_promise` | `single_leader` | FailoverTime, LeaderWithStalledControlDiskIsReplaced, MembershipChangesUnderRandomFaults |
| `seal_awaits_promise` | `single_leader` | FailoverWaitsForPromises, RandomFaults |
| `no_promise_after_seal` | `single_leader` | DeposedLeaderWithStoppedClocksGivesNoReceiptThatInvolvesAReplica, DeposedLeaderWithStoppedClocksRefreshesNoReplica |
| `restart_awaits_promise` | none | FailoverWaitsForPromises, RestartedMemberKeepsItsPromise |
| `log_grant_coverage` | `crash` | AvailabilityAfterPowerLoss, EmptyIncarnationDoesNotCoverTheLog |
| `fences` | `durability` | Case6, DamagedLastRecordGetsALossRecord |
| `fence_follows_lower_fork` | `durability` | Case6, GapInEveryOrphanLogEndsTheMerge |
| `commands_carry_epoch` | `progress` | Case12 |
| `messages_carry_epoch` | `apply_order` | none |
| `read_awaits_majority` | `single_leader` | DeposedLeaderWithStoppedClocksAnswersNothingFromItsState, DeposedLeaderWithStoppedClocksGivesNoReceiptThatInvolvesAReplica |
| `no_answer_after_seal` | none | MembersDoNotConfirmAnEndedEpoch |
| `inherited_receipt_awaits_majority` | none | DeposedLeaderWithStoppedClocksGivesNoReceiptForInheritedWrite |
| `receipt_needs_replica_clock` | none | DeposedLeaderWithStoppedClocksGivesNoReceiptThatInvolvesAReplica |
| `other_table_check_has_no_grant` | none | DeposedLeaderWithStoppedClocksCommitsNoOutdatedCheck |
| `stale_read_asks_second_clock` | `stale_read` | DeposedLeaderWithStoppedClocksAnswersNothingFromItsState, ReplicaWithStoppedClocksKeepsTheStaleBound |
| `stale_read_obeys_second_clock` | `stale_read` | ReplicaWithStoppedClocksKeepsTheStaleBound |
| `fresh_mark_follows_promise` | none | DeposedLeaderWithStoppedClocksRefreshesNoReplica |
| `expiry_uses_cluster_time` | `serializability` | OneWrongWallClockChangesNoLifetime, TwoClocksThatDisagreeDeleteNoRowEarly |
| `ttl_uses_cluster_time` | `serializability` | OneWrongWallClockChangesNoLifetime, TTLDoesNotStartFromAStoppedClock |
| `ttl_awaits_second_clock` | none | TTLDoesNotStartFromAStoppedClock |
| `frame_uses_cluster_time` | `cluster_time` | OneWrongWallClockChangesNoLifetime, TwoClocksThatDisagreeDeleteNoRowEarly |
| `frame_time_is_inherited` | `cluster_time` | AfterReadIgnoresHintFromBeforeMerge, Case05 |
| `expiry_ignores_version` | none | BusyCounterExpiresOnTime |
| `expiry_spares_renewed_row` | `serializability` | none |
| `orphan_log` | `durability` | AbortedOrphanIsNotMerged, AfterReadIgnoresHintFromBeforeMerge |
| `fence_awaits_reports` | `durability` | Case07, Case08 |
| `merge_skips_aborted` | none | AbortedOrphanIsNotMerged |
| `merge_needs_grant` | `no_effect` | Case09, DeposedLeaderWithStoppedClocksCommitsNoOutdatedCheck |
| `merge_needs_dependencies` | `serializability` | none |
| `lift_awaits_apply` | `serializability` | LiftAwaitsEarlierPrefetch |
| `lift_awaits_earlier_reads` | none | LiftAwaitsEarlierPrefetch |
| `loss_omits_earlier_merge` | `loss_record` | Case23 |
| `gap_tries_other_holders` | none | GapInOrphanLogIsFilledFromAnotherHolder |
| `tombstones` | `serializability` | none |
| `fenced_write_is_blind` | `serializability` | Case26, FencedTableAcceptsBlindWriteWithLaterSince |
| `fenced_write_is_first_attempt` | `at_most_once` | Case25, FencedTableAcceptsBlindWriteWithLaterSince |
| `fenced_read_is_in_doubt` | `stale_read` | none |
| `fenced_outcome_is_in_doubt` | `outcome` | SpilledOrphanIsNotTakenForCommitted |
| `fenced_await_is_unknown` | `await` | Case17 |
| `old_image_check` | `progress` | OldImageDoesNotPassWithStaleMinority, WrongDiskBecomesNewIncarnation |
| `new_incarnation_is_unaccounted` | `progress` | FailoverNeedsSealedMajorityAndLogCoverage |
| `caught_up_holds_log` | `apply_order` | none |
| `successor_lacks_orphans` | `loss_record` | Case23, Case7 |
| `stamp_before_truncation` | none | TruncationWaitsForTheDiskStamp |
| `trim_after_flush` | `crash` | RequestIDOutlivesTrimmingAndRestart |
| `loss_needs_declaration` | `durability` | DeletedOrphanLogIsNoticed, DiskThatReturnsLateLiftsTheFence |
| `inherited_stamp_is_latest` | none | OldImageThatReturnsLateLiftsNoFence, RefutedImageOfReplacedIncarnationNeedsALossRecord |
| `inherited_stamp_is_predecessors` | `loss_record` | SuccessorAccountsOnlyWithThePredecessorsLastStamp, WholeLogOfAnInterimIncarnationLiftsNoFence |
| `declared_node_is_unaccounted` | none | RecentImageOfADeclaredNodeGetsALossRecord |
| `damaged_log_refutes_image` | none | ImageThatReplacesASuccessorLiftsNoFence |
| `old_image_refutes_image` | none | RecentImageAfterARefutedOneLiftsNoFence |
| `known_end_refutes_image` | none | ImageThatReplacesASuccessorLiftsNoFence |
| `barred_node_is_a_loss` | none | RecentImageOfANodeDeclaredBeforeTheFenceGetsALossRecord |
| `sole_holder_replaces_decision` | none | WriteOutlivesARollbackOfItsOnlyDecision |
| `both_nodes_replace_decision` | none | WriteOutlivesARollbackOfItsDecisionUnderAHalfGrant |
| `copy_meets_rule_on_two_nodes` | none | ReceiptAwaitsASecondCopyOfAResumedWrite |
| `successor_awaits_proof` | none | EpochStartsOnceTheHolderOfAHalfGrantHasCaughtUp |
| `merge_awaits_proof` | none | TableIsFencedUntilItsSoleHolderHasCaughtUp |
| `earlier_reports_are_proof` | none | ProofOutlastsAnEpochThatNeverStarted |
| `repaired_log_is_proof` | none | WriteOutlivesARollbackOfItsDecisionBeforeARepair |
| `epoch_start_resolves_inheritance` | none | WriteOutlivesARollbackOfItsOnlyDecision |
| `stamp_covers_orphan_logs` | `progress` | DeletedOrphanLogIsNoticed |
| `stamp_announces_orphan_logs` | `progress` | DeletedOrphanLogIsNoticed |
| `lost_orphans_are_kept` | none | DiskThatReturnsAfterTheLossKeepsItsOrphans, GapInEveryOrphanLogEndsTheMerge |
| `loss_awaits_running_nodes` | none | DiskThatReturnsJustAfterDeclareLostIsMerged, ReportDuringALossyMergeIsUsed |
| `lossy_merge_uses_late_report` | none | ReportDuringALossyMergeIsUsed |
| `repair_keeps_log` | `progress` | DamageBelowTheStoreOnlyShortensTheLog, DiskThatReturnsAfterTheLossKeepsItsOrphans |
| `repair_saves_orphans` | `progress` | OrphansOutliveDamageToOtherFiles |
| `repair_inherits_stamp` | `progress` | DiskThatReturnsJustAfterDeclareLostIsMerged, DiskThatReturnsLateLiftsTheFence |
| `repair_admits_lost_frames` | `disk_check` | DeletedOrphanLogIsNoticed, WritesAfterAGapAreKeptBeyondTheLossRecord |
| `set_aside_outlives_loss` | `durability` | WritesAfterAGapAreKeptBeyondTheLossRecord |
| `restart_is_uncertain` | `progress` | AvailabilityAfterPowerLoss, FailoverDoesNotRestOnOneRestartedNode |
| `complete_log_reaches_rejoin_index` | `apply_order` | FailoverDoesNotRestOnOneRestartedNode, FenceDoesNotRestOnOneRestartedNode |
| `fence_distrusts_restart` | none | FenceDoesNotRestOnOneRestartedNode |
| `torn_append_is_a_loss` | none | DamagedLastRecordGetsALossRecord, TornEpochOutlivesACrashBeforeTheLift |
| `torn_append_is_reported` | none | DamagedLastRecordGetsALossRecord |
| `torn_epoch_outlives_fence` | none | DamagedLastRecordGetsALossRecord, TornEpochOutlivesACrashBeforeTheLift |
| `check_omits_self` | `control_state` | AvailabilityAfterPowerLoss, DecisiveSetHasAPeerInEveryMajority |
| `check_includes_pending_membership` | none | AnswerListsUncommittedMembership |
| `run_is_recorded` | none | FailoverDropsSuspendedWrite, RaftStartsOnlyOncePeersHaveRecordedTheRun |
| `restart_adopts_term` | none | StartingNodeCastsNoVoteInTermsOfItsPeers |
| `restart_adopts_log` | none | RolledBackVoterRecoversCommittedEntry |
| `view_awaits_adopted_log` | none | RolledBackVoterRecoversCommittedEntry |
| `restart_voids_acknowledgements` | none | AcknowledgementOfEarlierProcessIsDiscarded |
| `earlier_run_is_ignored` | none | RaftMessagesOfEarlierRunsAreDropped |
| `clean_stop_needs_recorder` | none | ImageOfCleanStopNeedsItsRecorder |
| `resend_refusal_is_unknown` | `no_effect` | Case02, Case25 |
| `old_stream_is_discarded` | none | BatchOfReplacedStreamIsDiscarded |
| `dependent_resend_is_last` | `progress` | Case16 |
| `resend_order_check` | `session_order` | none |
| `overtaking_keeps_session_order` | `session_order` | Case15, LiftAwaitsEarlierPrefetch |
| `overtaking_keeps_deferrals` | `progress` | OvertakingDiscardsOnlyWhatPrecedesTheResend |
| `sequenced_request_is_not_refused` | none | ExpiredBatchRefusesNoSequencedRequest |
| `deferral_discards_session` | `session_order` | OvertakingDiscardsOnlyWhatPrecedesTheResend |
| `stale_bound` | `stale_read` | DeposedLeaderWithStoppedClocksRefreshesNoReplica |
| `after_awaits_apply` | `after_read` | none |
| `after_needs_history` | `after_read` | AfterReadIgnoresHintFromBeforeMerge, Case17 |
| `identity_has_user` | `final_outcome` | IDBelongsToItsUserAndOperations |
| `identity_has_fingerprint` | `final_outcome` | IDBelongsToItsUserAndOperations, IDOfMergedWriteIsTakenBeforeItIsApplied |
| `identity_of_pending_write` | `final_outcome` | ConflictStandsAgainstDelayedAttempt |
| `identity_reuse_is_refused` | `at_most_once` | IDBelongsToItsUserAndOperations, IDOfMergedWriteIsTakenBeforeItIsApplied |
| `identity_conflict_is_logged` | `final_outcome` | ConflictAbortsWithTheWriteThatItRead, ConflictStandsAgainstDelayedAttempt |
| `identity_outcome_is_safe` | `final_outcome` | OutcomeWaitsForAMajorityButDelaysNoWeakWrite |
| `identity_conflict_has_dependencies` | `serializability` | ConflictAbortsWithTheWriteThatItRead |
| `identity_later_conflict_lookup` | `final_outcome` | none |
| `identity_cancellation_lookup` | `final_outcome` | CancelEndsPendingAndDelayedAttempts |
| `identity_cancel_aborts_write` | `final_outcome` | CancelEndsPendingAndDelayedAttempts, ResendOfADependentIsRetriedWithIt |
| `identity_cancel_awaits_merge` | `final_outcome` | CancelIsUnknownUntilTheMerge |
| `identity_replay_by_origin` | `replayed` | GatewayResendIsReplayedOnlyIfTheClientSentTheRequestBefore, HandoverAbortsWriteThatMetNoStep |
| `identity_survives_merge` | `final_outcome` | IDOfMergedWriteIsTakenBeforeItIsApplied |
| `identity_during_merge` | none | IDOfMergedWriteIsTakenBeforeItIsApplied |
| `age_since_after_fence` | `at_most_once` | FencedTableAcceptsBlindWriteWithLaterSince |
| `age_since_is_remembered` | `final_outcome` | OutcomeWithSinceDoesNotDenyAForgottenWrite, SinceBoundsTheAgeOfEveryAttempt |
| `age_of_orphan_position` | none | SinceBoundsTheAgeOfEveryAttempt |
| `age_contact_is_recent` | none | AttemptWithoutSinceCannotOutlastItsID |
| `age_gap_closes_sockets` | none | AttemptWithoutSinceCannotOutlastItsID |
| `age_gap_while_apply_stalls` | none | StalledApplyHidesNoGapAndCausesNone |
| `resent_read_is_in_order` | `session_order` | ResentReadDoesNotFollowLaterRead |
| `hint_key_is_unchanged` | `serializability` | HintForChangedKeyIsIgnored |
| `hint_is_of_this_epoch` | none | HintFromALaterEpochIsIgnored |
| `hint_follows_merge` | none | HintFromBeforeHintsWereEnabledIsIgnored, HintFromBeforeMergeIsIgnored |
| `hint_table_is_not_fenced` | none | HintForAFencedTableIsIgnored |
| `hint_has_value` | `serializability` | none |
| `hint_names_table` | none | HintForDroppedTableIsIgnored |
| `shard_carries_epoch` | none | ShardOfAnEndedEpochIsIgnored |
| `append_may_overtake_shards` | none | FaultyRelayCostsTheOtherReplicasLittle, NoFrameIsForwardedBetweenDistantGroups |
| `missing_shard_is_repaired` | `progress` | FaultyRelayCostsTheOtherReplicasLittle, LastFrameOutlastsItsRelays |
| `repair_is_forwarded` | none | RepairCostsTheLeaderOneCopy |
| `last_shard_is_announced` | none | LastFrameOutlastsItsRelays |
| `slow_replica_is_no_relay` | none | SlowReplicaIsNotTriedAsARelayAgain |
| `suspect_is_no_relay` | none | FaultyRelayCostsTheOtherReplicasLittle |
| `unreachable_replica_is_fed_directly` | none | ReplicasThatReachOnlyTheLeaderGetEveryFrame |
| `distant_group_is_own_zone` | none | NoFrameIsForwardedBetweenDistantGroups |
| `one_slow_link_is_no_congestion` | none | OneSlowReplicaDoesNotChangeTheDefaultFanOut |
| `backlog_stays_off_the_leader` | none | LeaderSendsNoBacklogToAReplicaThatItRedirects |
| `drain_before_source_change` | none | CatchUpUsesTheSpareBandwidth |
| `freeze_limit_after_stall` | none | LeaderStopsSendingIntoALinkThatLosesEverything |
| `raise_source_timeout` | none | CatchUpConvergesBehindLongMessages |
| `resigned_node_ranks_last` | none | StoppingLeaderHandsOverOnceToFullDisks |
| `election_ranks_floors` | not run | ElectionAvoidsAGroupThatCannotMeetItsFloor |
| `handover_for_floors` | not run | LeaderHandsOverWhenItsGroupFails |
| `replica_settles` | not run | BriefOutagesOfTheGroupCauseNoHandover |
| `slow_handover_keeps_floors` | not run | SlowLeaderHandsOverOnlyWhereItsFloorsAreMet |
| `return_keeps_floors` | not run | LeadershipDoesNotReturnToALoneNode |
| `floor_backoff` | not run | HandoversForFloorsBackOff |
| `return_backoff` | not run | ReturnToAPreferredGroupThatKeepsFailingBacksOff |
| `delay_includes_disk` | not run | LeaderWithSlowDiskHandsOver |
| `handover_backoff` | none | StoppingLeaderThatIsElectedAgainBacksOff |
| `deleted_node_keeps_membership` | none | DeletedMemberStaysUntilDeletionIsDurable |
| `deleted_node_campaigns` | none | DeletedMemberStaysUntilDeletionIsDurable |
| `departing_member_stays_a_peer` | none | DepartingMemberAnswersNodesThatForgotItsDeletion, DepartingMemberIsAwaitedUntilDeclaredLost |
| `deleted_node_awaits_majority` | none | DeletedMemberStaysUntilDeletionIsDurable |
