//! Each model keeps its promises with all of its rules, and breaks one without any single rule.
//!
//! `--nocapture` shows the number of states, and each counterexample as a story.

use fencepost_model::{Protocol, explore};

fn holds<P: Protocol>() {
    let verdict = explore::<P>(None);
    println!("{} states", verdict.states);
    if let Some(story) = verdict.counterexample {
        panic!("a promise is broken:\n{story}");
    }
    assert!(verdict.reached_goal, "the model is stuck");
}

fn breaks_without<P: Protocol>(rule: P::Rule) {
    let story = explore::<P>(Some(rule)).counterexample.expect("the rule is needed");
    println!("without {rule:?}:\n{story}");
}

macro_rules! model {
    ($module:ident :: $model:ident, $($test:ident: $rule:ident,)*) => {
        model! { $module = $module::$model, $($test: $rule,)* }
    };
    ($name:ident = $module:ident :: $model:ident, $($test:ident: $rule:ident,)*) => {
        mod $name {
            use fencepost_model::$module::{Rule, $model};

            #[test]
            fn keeps_its_promises() {
                super::holds::<$model>();
            }

            $(#[test]
            fn $test() {
                super::breaks_without::<$model>(Rule::$rule);
            })*
        }
    };
}

model! {
    fencing::Fencing,
    needs_acknowledges_in_order: AcknowledgesInOrder,
    needs_missing_is_unknown: MissingIsUnknown,
    needs_fenced_is_unknown: FencedIsUnknown,
    needs_fence_ahead_waits_for_data: FenceAheadWaitsForData,
    needs_claim_confirms_the_walk: ClaimConfirmsTheWalk,
    needs_restart_fences: RestartFences,
    needs_keeps_ending_fences: KeepsEndingFences,
    needs_records_ending_fences: RecordsEndingFences,
    needs_raises_floor_first: RaisesFloorFirst,
    needs_doubts_missing_slots: DoubtsMissingSlots,
    needs_doubts_fences: DoubtsFences,
    needs_manifest_changes_by_if_match: ManifestChangesByIfMatch,
    needs_higher_epoch_stops: HigherEpochStops,
}

model! {
    overlap::Overlap,
    needs_carries_within_reach: CarriesWithinReach,
    needs_slot_never_changes: SlotNeverChanges,
    needs_acknowledges_without_gap: AcknowledgesWithoutGap,
    needs_own_fence_is_last: OwnFenceIsLast,
    needs_fence_needs_its_run: FenceNeedsItsRun,
    needs_fence_yields_to_carrier: FenceYieldsToCarrier,
    needs_first_fence_names_successor: FirstFenceNamesSuccessor,
    needs_takes_each_batch_once: TakesEachBatchOnce,
    needs_claim_confirms_the_walk: ClaimConfirmsTheWalk,
    needs_collects_by_own_batch: CollectsByOwnBatch,
    needs_keeps_the_whole_run: KeepsTheWholeRun,
}

model! {
    majority::Overlapping,
    needs_acknowledges_on_a_majority: AcknowledgesOnAMajority,
    needs_end_needs_a_majority: EndNeedsAMajority,
    needs_copies_what_is_on_one: CopiesWhatIsOnOne,
    needs_manifest_records_the_end: ManifestRecordsTheEnd,
    needs_reader_keeps_on_a_majority: ReaderKeepsOnAMajority,
    needs_reader_stops_on_a_majority: ReaderStopsOnAMajority,
}

model! {
    majority_collected = majority::Collected,
    needs_floor_confirms_the_walk: FloorConfirmsTheWalk,
    needs_keeps_the_run_everywhere: KeepsTheRunEverywhere,
}

model! {
    majority_wiped = majority::Wiped,
    needs_probe_needs_a_majority: ProbeNeedsAMajority,
    needs_walk_checks_identities: WalkChecksIdentities,
    needs_sequencer_checks_outside_its_lease: SequencerChecksOutsideItsLease,
    needs_confirms_before_it_claims: ConfirmsBeforeItClaims,
    needs_waits_before_it_confirms: WaitsBeforeItConfirms,
    needs_identity_never_returns: IdentityNeverReturns,
    needs_clock_runs_through_a_wipe: ClockRunsThroughAWipe,
}

model! {
    majority_emptied = majority::Emptied,
    needs_hears_the_third_bucket: HearsTheThirdBucket,
}

model! {
    layouts::Layouts,
    needs_manifest_names_the_buckets: ManifestNamesTheBuckets,
    needs_rebase_compares_the_layout: RebaseComparesTheLayout,
    needs_audit_passes_mere_fences: AuditPassesMereFences,
}

model! {
    freshness::Freshness,
    needs_needs_proof: NeedsProof,
    needs_resend_proves_nothing: ResendProvesNothing,
    needs_get_in_flight_proves_nothing: GetInFlightProvesNothing,
    needs_get_needs_all_acknowledged: GetNeedsAllAcknowledged,
    needs_slot_proves_in_order: SlotProvesInOrder,
    needs_lease_dates_from_first_send: LeaseDatesFromFirstSend,
    needs_clock_counts_suspension: ClockCountsSuspension,
    needs_successor_waits: SuccessorWaits,
    needs_wait_starts_at_the_claim: WaitStartsAtTheClaim,
    needs_wait_needs_the_whole_run: WaitNeedsTheWholeRun,
    needs_waits_before_passing_on: WaitsBeforePassingOn,
    needs_gives_lease_up: GivesLeaseUp,
    needs_gives_lease_up_for_good: GivesLeaseUpForGood,
    needs_turn_needs_a_fresh_head: TurnNeedsAFreshHead,
    needs_leased_grant_proves_nothing: LeasedGrantProvesNothing,
}

model! {
    commits::Commits,
    needs_looks_up_ids: LooksUpIds,
    needs_found_id_waits_until_durable: FoundIdWaitsUntilDurable,
    needs_conflict_waits_until_durable: ConflictWaitsUntilDurable,
    needs_later_tenure_needs_new_proof: LaterTenureNeedsNewProof,
    needs_later_base_needs_new_proof: LaterBaseNeedsNewProof,
    needs_resends_until_answered: ResendsUntilAnswered,
    needs_resend_is_never_refused_at_once: ResendIsNeverRefusedAtOnce,
    needs_resend_voids_refusal: ResendVoidsRefusal,
    needs_first_send_arrives_once: FirstSendArrivesOnce,
    needs_provisional_base_names_its_tenure: ProvisionalBaseNamesItsTenure,
    needs_result_waits_for_its_tip: ResultWaitsForItsTip,
    needs_chain_needs_its_turn: ChainNeedsItsTurn,
    needs_conflict_ends_the_turn: ConflictEndsTheTurn,
    needs_place_is_never_reused: PlaceIsNeverReused,
    needs_bar_needs_a_tip: BarNeedsATip,
    needs_bar_lasts_until_the_next_commit: BarLastsUntilTheNextCommit,
    needs_overload_ends_no_doubt: OverloadEndsNoDoubt,
}

model! {
    bases::Bases,
    needs_changed_page_conflicts: ChangedPageConflicts,
    needs_deletion_conflicts: DeletionConflicts,
    needs_base_names_its_checksum: BaseNamesItsChecksum,
}

model! {
    segments::Segments,
    needs_deletes_only_the_unpublishable: DeletesOnlyTheUnpublishable,
    needs_publishes_only_on_its_counter: PublishesOnlyOnItsCounter,
    needs_spares_later_tenures: SparesLaterTenures,
    needs_lost_write_may_have_landed: LostWriteMayHaveLanded,
    needs_never_reuses_names: NeverReusesNames,
    needs_reader_reloads: ReaderReloads,
}

model! {
    strays::Strays,
    needs_refuses_fenced_uploads: RefusesFencedUploads,
    needs_upload_serves_one_tenure: UploadServesOneTenure,
    needs_spares_accepted_uploads: SparesAcceptedUploads,
    needs_waits_for_jobs: WaitsForJobs,
    needs_waits_for_the_manifest: WaitsForTheManifest,
    needs_compares_after_fencing: ComparesAfterFencing,
}

model! {
    pins::Pins,
    needs_fork_pins_first: ForkPinsFirst,
    needs_pass_expires_first: PassExpiresFirst,
    needs_fences_before_releasing: FencesBeforeReleasing,
    needs_fence_names_its_base: FenceNamesItsBase,
}

model! {
    spills::Spills,
    needs_stores_first: StoresFirst,
    needs_merges_the_old_object: MergesTheOldObject,
    needs_swaps_the_record: SwapsTheRecord,
    needs_spares_later_editions: SparesLaterEditions,
    needs_keys_are_new: KeysAreNew,
    needs_reads_again_after_a_miss: ReadsAgainAfterAMiss,
}

model! {
    backups::Backups,
    needs_lists_before_reading: ListsBeforeReading,
    needs_wins_its_number: WinsItsNumber,
    needs_take_over_stores_spares: TakeOverStoresSpares,
    needs_leaves_later_spares: LeavesLaterSpares,
}

model! {
    moves::Moves,
    needs_stops_answering: StopsAnswering,
    needs_drains: Drains,
    needs_skips_carried_batches: SkipsCarriedBatches,
    needs_flushes: Flushes,
    needs_never_resumes: NeverResumes,
    needs_holds_before_serving: HoldsBeforeServing,
    needs_takes_only_higher_moves: TakesOnlyHigherMoves,
    needs_keeps_given_entries: KeepsGivenEntries,
    needs_claims_what_it_read: ClaimsWhatItRead,
    needs_loser_stops: LoserStops,
}

model! {
    forwarded::Forwarded,
    needs_silence_is_recalled: SilenceIsRecalled,
    needs_recalled_id_is_refused: RecalledIdIsRefused,
    needs_recall_waits_for_the_tip: RecallWaitsForTheTip,
    needs_permit_names_its_tenure: PermitNamesItsTenure,
    needs_permit_runs_out: PermitRunsOut,
    needs_home_looks_for_the_clients_id: HomeLooksForTheClientsId,
    needs_that_look_covers_the_tip: ThatLookCoversTheTip,
}

model! {
    streams::Streams,
    needs_error_fails_the_stream: ErrorFailsTheStream,
    needs_failed_script_is_rolled_back: FailedScriptIsRolledBack,
    needs_failed_script_fails_the_stream: FailedScriptFailsTheStream,
    needs_failed_stream_looks_open: FailedStreamLooksOpen,
    needs_refused_begin_fails_the_stream: RefusedBeginFailsTheStream,
    needs_lone_begin_proves_nothing: LoneBeginProvesNothing,
    needs_refusal_spends_the_baton: RefusalSpendsTheBaton,
    needs_ban_spends_the_baton_too: BanSpendsTheBatonToo,
    needs_only_a_rollback_gives_up: OnlyARollbackGivesUp,
}

model! {
    cancelled::Cancelled,
    needs_bans_the_id: BansTheId,
    needs_recalls_after_the_ban: RecallsAfterTheBan,
    needs_proves_the_tenure: ProvesTheTenure,
    needs_holder_looks_in_a_new_tenure: HolderLooksInANewTenure,
    needs_holder_looks_once_its_permit_runs_out: HolderLooksOnceItsPermitRunsOut,
    needs_refusal_spends_the_baton: RefusalSpendsTheBaton,
}

#[test]
#[ignore = "takes minutes"]
fn overlap_keeps_its_promises_with_a_longer_reach() {
    holds::<fencepost_model::overlap::Overlap<2>>();
}

#[test]
#[ignore = "takes minutes"]
fn a_majority_keeps_its_promises_with_two_batches_and_collection() {
    holds::<fencepost_model::majority::Majority<2, 1, true, 0>>();
}

#[test]
#[ignore = "takes minutes"]
fn a_majority_keeps_its_promises_with_two_batches_and_a_wipe() {
    holds::<fencepost_model::majority::Majority<2, 0, false, 1>>();
}
