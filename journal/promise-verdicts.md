# Verdicts

Two model testers wrote this, one after the other. They ran 39a60e16 (0.5.0), so the fixes of 0.5.1 are not counted.

| Verdict | Promises | Meaning |
|---|--:|---|
| held | 122 | It held on the real program, in the part that the evidence names |
| project test | 77 | A tester read a test's assertions, and did not run it. Many are unit tests or use a model of the cluster |
| broken | 114 | A known issue (107) or a new find (7) contradicts it |
| not checked | 5 | There is no evidence either way |
| not testable | 9 | It has no criterion, or needs other machines |
| All | 327 | |

"Record" names checks of the promise checker. "Script" is a tester's small script, mostly run once and without faults.
"Known" gives some of the entries of `docs/known-issues.md` that contradict the promise. They were matched by reading, and not repeated.
An open bug counts even if the promise lists it as an exception. † marks the 31 promises whose cited bugs are such exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | not testable | An aim, with no criterion of its own |
| B2 | not testable | Needs a fleet |
| B3 | held | Record: promises declared and accepted |
| B4 | held | Record: `batch` |
| B5 | not testable | Needs a fleet |
| B6 | broken | Known: K20, K26, LST-8 |
| B7 | not testable | An aim, with no criterion of its own |
| B8 | held | Record: `counts` through two relay tiers, `throttling` |
| B9 | broken | Known: K23, LST-9 |
| B10 | broken | Known: LIM-1, LIM-4, RFI-1. Passed in a script: 3 slow requests of 2,000 on two hosts set the p99.9 |
| B11 | held | Record: `budgets` |
| B12 | broken | Known: CORE-1, LIM-19. Passed in the record: `durability`, with power cuts and old, empty and damaged disks |
| B13 | broken | Known: CORE-1. Passed in the record: `minority`, `refused` |
| B14 | broken | Known: CORE-1. Passed in the record: `linearizable` |
| B15 | broken | Known: LIM-20. Passed in the record: `budgets` |
| B16 | held | Record: `freshness` |
| B17 | broken | Known: K21, LIM-17, CL5-7. Passed in the record: `throttling` |
| B18 | broken | Known: K22, LIM-21. Passed in the record: `guaranteed` |
| B19 | not testable | About how it is built and tested |
| B20 | not testable | About how it is built and tested |
| C1 | broken | Known: CORE-1 †. Passed in the record: `durability`, with power cuts and old, empty and damaged disks |
| C2 | held | Record: `refused` |
| C3 | broken | Known: CORE-1 †. Passed in the record: `minority` |
| C4 | broken | Known: CORE-1 †. Passed in the record: `linearizable` |
| C5 | broken | Known: CORE-9 †. Passed in the record: repeated keys in `durability`, `rules` |
| C6 | held | Record: `races`, `linearizable` |
| C7 | held | Record: `rules`; a few inputs only |
| C8 | held | Record: `rules`; a few inputs only |
| C9 | held | Record: `budgets` replays the events. Some were dated 12 s early (lead A) |
| C10 | held | Record: `rules`, paged lists |
| C11 | broken | Known: LIM-13 †. Passed in the record: `recovery` after disk and restart faults |
| C12 | held | Record: `gate`; the refusal only |
| C13 | held | Record: `followers`; not the handover |
| C14 | project test | `a_copy_of_the_only_server_takes_no_part_even_after_the_original_has_stopped` |
| C15 | held | Record: `recovery` after disk and restart faults |
| C16 | held | Record: `recovery` after disk and restart faults |
| C17 | held | Record: `unanswered` |
| C18 | held | Record: `epochs` |
| C19 | held | Record: a lone founder of three answers 503 |
| C20 | broken | Known: CORE-1b |
| C21 | held | Script: three damaged folders are kept and numbered; none restored |
| C22 | held | Record: `races` and `cron`, with stalled commits |
| C23 | project test | `it_catches_up_from_the_log`; the server only |
| P1 | broken | Known: LIM-20 †. Passed in the record: `budgets` |
| P2 | held | Record: `budgets`, all or none |
| P3 | held | Record: `budgets`. One run's alarm came from misdated events |
| P4 | held | Record: `freshness` |
| P5 | held | Record: `freshness` |
| P6 | held | Record: `rules`; a few inputs only |
| P7 | held | Record: `placement`, `deploys`; labels and drains only |
| P8 | broken | Known: PRO-7, BRE-9 |
| P9 | broken | Known: K23 † |
| P10 | project test | `a_version_is_tested_in_the_room_that_is_free_before_it_takes_traffic` |
| P11 | project test | `a_burst_between_two_digests_spreads_evenly_and_fills_every_host`; no failover or hot host |
| P12 | broken | Known: WCO-13 |
| P13 | broken | Known: LST-2, LIM-22 †. Passed in the record: `placement` |
| P14 | broken | Known: K17 † |
| P15 | project test | `a_request_that_fails_ends_the_version_with_its_cause` |
| P16 | held | Script: only the client's request counts; no neighbour |
| P17 | project test | `a_wrong_guess_is_corrected_in_place_and_then_left_alone`, `a_saturated_service_gains_replicas_up_to_its_limit_only` |
| P18 | broken | Known: STR-7, K9, RFI-1. Passed in the record: `states`; silence and breaches only |
| P19 | broken | Known: RFI-5, PRO-2. Passed in the record: `states`; silence and breaches only |
| P20 | project test | `an_overload_that_leaves_less_than_the_promised_rate_served_in_time_is_broken` |
| P21 | project test | `a_promise_that_was_shown_as_holding_keeps_its_room_however_new` |
| P22 | project test | `a_host_that_comes_back_smaller_loses_what_it_has_no_room_for`; not the displays |
| P23 | broken | Known: K15 |
| P24 | project test | `an_edit_keeps_the_replicas_that_were_added`, `a_rollback_keeps_the_replicas_that_were_added` |
| P25 | project test | `a_breach_bars_a_newcomer_but_not_its_own_job_a_dependency_or_an_heir` |
| T1 | broken | Known: K21, BRE-1, BRE-2, BRE-3, FLR-4. Passed in the record: `throttling`, `throttling_paced` |
| T2 | broken | Known: CL5-7 † |
| T3 | held | Record: `throttling`, `throttling_paced` |
| T4 | project test | `a_quota_outlasts_both_agent_and_keeper_until_the_next_agent_lifts_it` |
| T5 | project test | `a_breach_that_hops_floors_both_hosts_once_even_with_no_leader` |
| T6 | broken | Known: LST-20; seen once, and not traced. Passed in the record: `floor_ends` |
| T7 | broken | Known: K22, LIM-21 †. Passed in the record: `guaranteed` |
| T8 | held | Record: `guaranteed` |
| T9 | not checked | Needs quiet CPUs. The test that was read asserts weights, and no share of CPU |
| T10 | held | Script: the OOM score only |
| T11 | project test | `a_job_that_harms_at_any_speed_is_evicted_and_one_whose_victim_left_is_freed`; the eviction only |
| T12 | broken | Known: K26 |
| T13 | not checked | The tests that were read assert no rate or probability in `why` |
| T14 | project test | `the_host_of_a_dependency_acts_on_its_slowness_after_the_leader_has_changed` |
| T15 | broken | Known: K20, K26 † |
| T16 | project test | `a_halt_says_why_and_names_nobody_and_ends` |
| T17 | broken | Known: FLR-6 |
| T18 | broken | Known: FLR-6 |
| T19 | broken | Known: RFL-2, LIM-15, FLR-9 |
| T20 | broken | Known: RSC-4 |
| T21 | project test | `a_reserved_task_takes_its_fixed_port_from_a_batch_task_which_loses_no_retry` |
| T22 | project test | `together_they_may_have_half_of_the_machines_process_ids_at_most` |
| L1 | broken | Known: RWT-2, TF-1, K7, late-sketches. Passed in the record: `counts`, `port_counts` |
| L2 | held | Record: `counts`, `port_counts` |
| L3 | held | Record: `counts`; cuts of seconds only |
| L4 | broken | Known: CK-19, LIM-10, OPR-8. FRE-1: complete seconds stay below 1. It never overstated in the record |
| L5 | broken | Known: WEB-1, RWT-2. Passed in the record: `counts`, `port_counts` |
| L6 | broken | Known: LIM-4, RFG-2, K9. Passed in the record: `port_counts`; HTTP/1 only |
| L7 | broken | Known: LIM-7, CON-5, RFI-2. Passed in the record: `port_counts`; HTTP/1 only |
| L8 | project test | `a_promise_whose_answers_cannot_be_read_is_neither_holding_nor_kept` |
| L9 | project test | `too_many_unknown_requests_leave_it_unmeasured`; that cause only |
| L10 | project test | `paths_are_excluded_without_spans_and_what_cannot_work_is_reported` |
| L11 | broken | Known: LIM-9 † |
| L12 | held | Record: `history` |
| L13 | held | Record: `history` |
| L14 | broken | Known: STR-6, XCA-2, LIM-11. Passed in the record: `reports`; counts only |
| L15 | broken | Known: FLT-5. Passed in the record: `counts` with one wrong server clock |
| L16 | held | Record: `counts` through relay kills; delay not timed |
| L17 | broken | Known: K9, TF-5 |
| L18 | broken | Known: CON-10, RFI-2, K7 |
| L19 | held | Script: the wait for `100 Continue` only |
| L20 | broken | Known: RWT-4, LIM-5, CLT-7b; the manual no longer promises it |
| L21 | broken | Known: RFG-4 † |
| L22 | project test | `no_clients_make_a_task_hold_more_than_its_budget`, `whole_packets_lapse_for_longer_each_time_that_they_overflow_the_ring` |
| L23 | held | Record: `monotone` |
| L24 | broken | Known: REC-1. Passed in the record: `misdated` |
| L25 | project test | `hosts_that_return_after_two_sides_were_joined_make_every_replica_whole`, `a_file_that_cannot_be_opened_for_a_while_is_kept` |
| J1 | held | Record: `guaranteed`, `batch`, `logs` |
| J2 | broken | Known: RH5-3, K13 †. Passed in the record: `guaranteed`, `batch`, `logs` |
| J3 | broken | Known: RHS-4, BOP-11. Passed in the record: `guaranteed`, `batch`, `logs` |
| J4 | broken | Known: RHS-9, TCL-8. Passed in the record: `restarts` |
| J5 | held | Record: `restarts` |
| J6 | broken | Known: HOST-10. Passed in the record: `batch`, `runs`; memory and timeout only |
| J7 | project test | `checks_gate_readiness_and_restart_a_hung_replica` |
| J8 | broken | Known: OPR-5 †. Passed in the record: `stops`, `one_signal` |
| J9 | held | Record: `batch` |
| J10 | broken | Known: RAG-4 †. Passed in the record: `batch`, evicted tasks run again |
| J11 | held | Record: `runs` |
| J12 | project test | `a_tasks_host_is_known_for_the_hour_of_its_log_whether_its_job_goes_on_or_has_ended`; not the 7 days |
| J13 | held | Record: `cron`, `runs` |
| J14 | broken | Known: XCA-3 |
| J15 | project test | `a_lesson_passes_to_the_same_program_under_a_new_name_and_not_to_another`; names only |
| J16 | not checked | The test that was read allows 3% of lost work, and not 2% |
| J17 | broken | Known: HOST-17 †. Passed in the record: `logs`, with power cuts; no retention limit reached |
| J18 | broken | Known: K34 †. Passed in the record: `blocked`; not the evictions |
| J19 | broken | Known: K34b, RHO-6 †. Passed in the record: `full_host` |
| J20 | project test | `a_container_is_grouped_measured_adopted_and_stopped_like_any_task` |
| J21 | held | Script: overlapping runs keep their values and outcomes |
| J22 | project test | `a_shutdown_lets_every_task_save_and_they_run_again_after_it` |
| J23 | held | Record: `logs`, with power cuts; no retention limit reached |
| J24 | project test | `a_host_whose_disk_takes_no_writes_fails_no_task_and_works_again_once_it_does` |
| J25 | broken | Known: TOP-8. Passed in the record: emptied data folders restart no task |
| J26 | project test | `a_batch_cgroup_that_lacks_a_controller_serves_and_one_that_cannot_be_used_is_an_error` |
| J27 | project test | `what_its_command_leaves_at_a_stop_has_a_whole_stop_timeout` |
| V1 | broken | Known: BOP-12, BOP-13. Passed in the record: `volumes` |
| V2 | broken | Known: BOP-11, BOP-13, RHS-4, TOP-8. Passed in the record: `volumes` |
| V3 | held | Record: `volumes` |
| V4 | broken | Known: BOP-12, BOP-22. Passed in a script: a replica waits for a missing folder, and `status` gives the cure |
| V5 | held | Record: `volumes` |
| V6 | held | Record: `volumes` |
| V7 | held | Script: abandon, then back to the spare |
| V8 | project test | `after_a_restore_a_moved_replica_waits_for_its_host_and_starts_on_its_latest_data` |
| V9 | held | Script: unmet `require` gets 409 |
| V10 | broken | Known: RVO-4 |
| V11 | broken | Known: BOP-9 |
| V12 | held | Script: `--unused` spares a stopped job |
| V13 | broken | Known: RVO-4 |
| V14 | broken | Known: RVO-1, RHS-5. Passed in the record: `moves` |
| V15 | project test | `a_copy_of_a_volume_that_a_replica_has_started_on_outlasts_a_power_cut` |
| V16 | broken | Known: BOP-3 |
| V17 | broken | Known: UPG-3 † |
| D1 | held | Script: a scale keeps the running replica |
| D2 | broken | Known: PRO-17. Passed in the record: `endpoints`, `successors` |
| D3 | held | Record: `endpoints`, `successors` |
| D4 | broken | Known: BOP-20. Passed in the record: `turns` |
| D5 | broken | Known: BRE-12, FPR-1, WOP-4. Passed in the record: `deploys` |
| D6 | broken | Known: APP-14, VOU-3, rollback-after-overlap. Passed in the record: `deploys` |
| D7 | broken | Known: LST-5. Passed in the record: `deploys` |
| D8 | broken | Known: LST-4, BRE-13, PUB-20. Seed 254534: healthy replicas withdrawn, and a dead one listed. Not repeated (leads B and D) |
| D9 | broken | Known: CLI-18, LOAD-2, CL5-4. Seed 254534: listed 4.8 s into a silence. Not traced or repeated (lead C) |
| D10 | held | Record: `endpoints` |
| D11 | broken | Known: K25; two causes are fixed, and the run was not repeated |
| D12 | project test | `the_address_is_a_named_port_only_if_nothing_listens_on_port` |
| D13 | held | Record: `watches`; delay not timed |
| D14 | broken | Known: LST-25; seen in one run, and not traced. Passed in the record: `backoff`; outages of a majority only |
| D15 | broken | Another tester's FCL-1 |
| D16 | project test | `apply_waits_out_a_lone_replica_without_a_check_that_dies_seconds_after_its_start` |
| D17 | broken | Known: PRO-10 † |
| D18 | project test | `the_room_that_an_old_replica_gives_up_does_not_go_to_a_batch_backlog`, `a_best_effort_version_that_fits_nowhere_stops_nothing_and_is_undone` |
| D19 | broken | Known: DEP-6 |
| D20 | project test | `a_restarted_servers_first_answer_lists_no_dead_host`; a start only |
| U1 | held | Record: `command`; script: codes 1, 2 and 4. It missed FCL-10 and FCL-11, since fixed |
| U2 | held | Record: `command`; no exit with 3 occurred |
| U3 | held | Script: control codes in logs |
| U4 | broken | Known: CLI-13. Passed in a script: `--all` gives 300,000 lines |
| U5 | project test | `quick_failures_are_called_failures_everywhere`; `status`, `why` and `top` only |
| U6 | not checked | The test that was read asserts only the demo's last lines |
| U7 | project test | `a_dev_cluster_is_found_removed_and_started_again` |
| U8 | project test | `the_python_sdk_is_measured_exactly_and_bad_exports_count_for_nothing` |
| U9 | held | Script: 400, 401 and 413 |
| U10 | broken | Known: USE-1. Passed in the record: `counts`, retried exports |
| U11 | project test | `a_flood_on_many_connections_takes_turns_with_a_quiet_task`; not the figures |
| U12 | project test | `the_collector_gets_logs_and_a_share_of_whole_traces_but_no_token`, `logs_that_have_nowhere_to_go_are_rejected_with_the_cure` |
| U13 | held | Script: a sampler in `env` |
| U14 | project test | `no_request_through_traefik_fails_during_a_deploy_or_a_drain` |
| U15 | held | Record: `discovery`; not the labels |
| U16 | held | Script: four exact counters, and no task or host label |
| U17 | project test | `the_alert_rules_pass_their_own_tests` |
| U18 | project test | `over_https_it_says_when_its_server_is_gone_and_offers_another`; not the times |
| U19 | held | Script: the line and the fix |
| U20 | broken | Known: BCL-10. Passed in a script: eight ambiguous forms are refused |
| U21 | project test | `a_version_that_a_restore_undid_is_not_called_rolled_out` |
| U22 | held | Script: 20 exports outlive a killed agent; not the note |
| U23 | project test | `a_reader_that_falls_behind_is_told_how_much_it_missed` |
| U24 | project test | `metrics_tell_an_idle_promise_and_count_a_reserved_jobs_replicas`; not the alert |
| U25 | project test | `it_finds_jobs_that_do_not_run_and_says_where_a_page_or_list_ends`, `failures_that_cannot_be_seen_are_unknown_and_a_silent_host_holds_no_page_up` |
| S1 | held | Record: a wrong token gets 401; node TLS not tried |
| S2 | held | Record: `tokens`; script: a deployer gets 403 |
| S3 | broken | Known: DAT-1b, TCO-5. Passed in the record: `tokens`; script: last admin token |
| S4 | project test | `an_api_that_is_not_on_loopback_speaks_only_tls` |
| S5 | broken | Known: BOP-7 |
| S6 | held | Script: a refused node exits with the reason; nothing else |
| S7 | broken | Known: VSE-1 |
| S8 | project test | `a_host_takes_only_the_assignment_that_a_server_sealed_for_it`; tasks only |
| S9 | broken | Known: K39c, XOP-1 |
| S10 | broken | Known: K37, HOST-16 †. Passed in the record: `restarts`; users and privileges only |
| S11 | broken | Known: HOST-20 |
| S12 | project test | `shows_the_starts_of_a_watched_ports_packets_and_only_to_the_privileged`; the port filter only |
| S13 | broken | Known: LST-1 †. Passed in the record: `tokens`, `logs` |
| S14 | held | Script: a deleted secret left three servers' files |
| S15 | held | Record: `rules`; a few inputs only |
| S16 | broken | Known: CORE-14, REV-6. Passed in the record: `rules`; events only |
| S17 | project test | `slow_readers_are_waited_for_only_while_their_answers_fit_the_room` |
| S18 | held | Script: folder mode; not the lock |
| S19 | not checked | No test of it was found, and no browser was run |
| S20 | broken | Known: OPS-4 †. Passed in the record: `revocations`; not the backup |
| S21 | broken | Known: K38b † |
| S22 | held | Record: `enrolment`; the quorum only |
| S23 | broken | Known: K39, DAT-1b, BOP-15. Passed in the record: `restore` |
| S24 | broken | Known: HOST-5 † |
| S25 | project test | `a_backup_is_private_and_goes_through_no_file_that_was_there`, `a_backup_never_has_a_name_in_the_servers_folder_and_old_ones_are_removed` |
| O1 | held | Record: `restore`; script: file mode |
| O2 | broken | Known: K39, DAT-1b. Passed in the record: `restore` |
| O3 | broken | Known: OPS-19 † |
| O4 | project test | `a_restore_beside_a_running_cluster_is_a_rehearsal_or_an_order_to_stop_it` |
| O5 | held | Record: `restore` |
| O6 | project test | `a_backup_does_not_bring_a_replaced_authority_back` |
| O7 | held | Script: the token works; expiry not tried |
| O8 | held | Record: `guaranteed`, `autonomy` |
| O9 | held | Script: folders and backups of the second release and 0.3.0; not 0.1.0 |
| O10 | held | Script: 0.4.0 refuses a newer server's folder, and says why |
| O11 | held | Record: emptied and replaced servers; no new address |
| O12 | held | Script: a removal is refused, and a removed server stays out |
| O13 | project test | `an_ageing_certificate_is_renewed_without_a_token`, `a_node_joins_once_and_then_starts_with_no_server` |
| O14 | not testable | Needs a machine that runs systemd |
| O15 | broken | FVE-2: `hosts` names no missing control. `doctor` and `host show` do |
| O16 | broken | Known: RHS-4 |
| O17 | held | Record: `members`; not `doctor` |
| O18 | project test | `a_rescue_token_gets_a_member_its_join_token_while_the_others_wait_for_it` |
| O19 | project test | `a_restore_on_a_server_that_its_backup_does_not_name_gives_way_to_the_running_ones`, `a_majority_stands_aside_for_a_restore_that_has_served_in_a_voters_place_until_it_is_undone` |
| O20 | held | Script: back to the second release and 0.3.0, with data and history. 0.3.0 also needs `volume resume` |
| O21 | not testable | Needs a machine that runs systemd |
| Z1 | not testable | Needs a fleet |
| Z2 | held | Script: 0.04 cores and 101 MiB at about 190 requests a second |
| Z3 | project test | `a_full_relay_turns_a_host_away_until_another_leaves`, `a_flood_is_held_to_the_rate_and_a_quiet_host_never_waits`; relays only |
| Z4 | held | Record: `rules`; script: body and secret; no 408 tried |
| Z5 | held | Script: a limit of 10,001 gets 400 |
| Z6 | project test | `watchers_leave_room_for_writes_and_too_many_requests_get_429` |
| Z7 | held | Script: 10,000 secrets, then 409; no other limit |
| Z8 | project test | `a_cursor_gets_410_once_half_a_million_later_events_have_pushed_it_out`; events only |
| Z9 | held | Script: tasks, retries and cores at their limits |
| Z10 | held | Script: words and variables at their limits |
| R1 | broken | Known: VOS-1, XRE-4. Passed in the record: `destinations` |
| R2 | broken | Known: router-connections. Passed in a script: a 20 MiB body only |
| R3 | broken | Known: RTE-1, XCA-1. Passed in the record: `convergence`; not the balance |
| R4 | project test | `quiet_callers_avoid_a_stall_that_others_have_met`; it allows 12 trapped requests from 24 routers |
| R5 | held | Record: `reachable`; hedges not timed |
| R6 | held | Record: `deliveries` |
| R7 | held | Record: `reachable`; hedges not timed |
| R8 | held | Record: `destinations` |
| R9 | held | Record: `autonomy` |
| R10 | held | Record: `destinations` |
| R11 | project test | `a_batch_task_that_leaves_its_calls_open_holds_up_no_committed_caller`; not the share or the throttle |
| G1 | held | Script: prefixes; a changed route restarts nothing |
| G2 | held | Script: 409 for a taken route, and for another team's host |
| G3 | broken | Known: VOS-3. Passed in a script: 20 MiB body, `Host` and forwarding field |
| G4 | broken | Another tester's FCL-3 |
| G5 | project test | `a_certificate_is_checked_served_rotated_and_kept_only_encrypted` |
| G6 | held | Script: 400, 404 and 431; no 421 tried |
| G7 | broken | FVE-1: half a head is cut off after 12 s, and not 10 |
| G8 | held | Script: restarts and serves with no server or relay |
| G9 | held | Script: a request of 5 s outlasts SIGTERM; no restart |
| A1 | project test | `a_service_that_its_callers_cannot_reach_is_not_called_good` |
| A2 | broken | Known: UCL-1, VCA-6 |
| A3 | held | Script: coverage of 1 with no fault; no lower share |
| A4 | project test | `a_version_that_only_its_callers_find_late_is_rolled_back_unless_one_alone_says_so` |
| A5 | project test | `a_host_whose_agent_is_away_keeps_its_endpoint_while_callers_reach_it` |
| Q1 | held | Script: 403 and separate keys |
| Q2 | held | Script: 15 routes hide another team's job |
| Q3 | held | Record: `quota` |
| Q4 | held | Script: a deploy of the same size passes |
| Q5 | broken | Known: LST-15 |
| Q6 | project test | `lent_room_comes_back_soon_and_no_more_is_evicted_than_that_takes` |
| Q7 | broken | Known: TCO-7 |
| Q8 | held | Script: the queue's 409; not the 429 |
| Q9 | held | Script: 409 for a team in use |
| F1 | held | Script: from 0.4.0, with 193 writes kept, no outage and the same task |
| F2 | held | Script: the version waits for the last server; not the refusal |
| F3 | project test | `a_message_of_a_later_release_is_passed_over`, `nodes_upgrade_one_at_a_time_with_the_api_up`; CI does not run the second |
| F4 | held | Script: both ways back to 0.4.0, and its exit |
| F5 | held | Script: from 0.2 and 0.3, with the same task, data and history; not 0.1 |
| E1 | broken | Known: K20, K26 † |
| E2 | project test | `a_halt_says_why_and_names_nobody_and_ends`, `stalls_of_the_services_own_are_told_from_those_and_cost_little_in_the_long_run` |
| E3 | project test | `writers_share_their_part_of_the_disk_in_short_flushes_and_within_their_caps`; a modelled disk, and not the sixteenth |
| E4 | broken | Known: PUB-11 † |
| N1 | broken | Another tester's FCL-2. Passed in a script: one canary beside three old replicas |
| N2 | held | Script: waits for `promote` |
| N3 | project test | `a_canary_that_fails_requests_is_rolled_back_and_the_history_says_so` |
| N4 | project test | `a_good_canary_keeps_its_evidence_through_a_failover_and_is_promoted` |
| N5 | broken | Another tester's FCL-2. Passed in a script: an added replica runs the old program |
| N6 | project test | `a_failed_replica_does_not_wait_for_a_version_that_follows_at_once` |
| W1 | held | Script: one invalid file submits nothing. It missed FCL-6, since fixed |
| W2 | project test | `jobs_that_fit_alone_and_not_together_are_refused` |
| W3 | held | Script: quotes stay text; an unused value is refused. It missed FCL-8, since fixed |
| W4 | held | Script: a failure skips what follows |
| W5 | broken | Known: XVE-1 †. Passed in a script: only changed and skipped jobs run; no schedule |
| W6 | broken | Another tester's FCL-12. Passed in a script: overlapping runs keep their values and outcomes |
| I1 | held | Script: rollout and rollback of a file |
| I2 | held | Script: the value is in no file of the host |
| I3 | held | Script: a wrong digest fails the task |
| I4 | broken | Known: TCL-8. Passed in a script: files return at a restart |
| I5 | held | Script: `..` fails, setuid is dropped |
| I6 | held | Script: one download for two jobs and a restart |
| M1 | held | Script: environment, files and secret file |
| M2 | held | Script: 2 MB unchanged, exit code. It missed FCL-9, since fixed |
| M3 | project test | `a_session_outlives_the_leader_and_a_relay` |
| M4 | held | Script: a reader is refused |
| M5 | held | Script: the event is stored |
| M6 | held | Script: one key at three servers runs once |

## Rows that changed in 0.6.0

These rows of [the list](../tests/checker/promises.md) no longer matched the manual. No check failed on any of them. The verdicts above are of the earlier wording.

| Id | Before | Now | The promise is |
|---|---|---|---|
| L2, L27 | An agent's crash may lose 3 s, and acknowledged spans if all servers crash too | It loses only unread packets | Stronger |
| V14 | A moved copy is compared by its counts of files and bytes | By checksums | Stronger |
| S8 | A relay sees secrets and logs | It cannot read them | Stronger |
| J13, W4 | Schedules are in UTC, and `after` refuses a service | Time zones and services work | Wider |
| D6 | A second `rollback` is refused | It goes a step further back, and is refused only after an automatic one | Different |
| Z6 | One limit of 10,000 requests | A limit for each kind, of which reads have 4,000 | Different |
| J16 | No task is killed for another batch task | One is when a team takes back its share | Weaker, since teams came |
| R11 | Best-effort callers get at most three quarters of a router's connections | Committed callers keep a share, for which the manual gives no number | Less exact |
| L16 | Windows arrive about 2 s late after a relay's death | The manual of 082facc4 says 5 s | Kept as it was |
| U18, U25 | The dashboard's 8 s, its cut lists and its unknown figures | The shorter manual leaves them out | Kept as they were |
