# The bugs

Each bug that has been worked on has a file, which says how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
*Reviewed* says whether someone who did not write the fix has tried to break it. *Briefly* means half an hour, for many fixes together. [The README](../../README.md#known-issues) says what the open ones mean for a user.

## Open

Others have only their script in [known_bugs](../../python/tests/known_bugs) so far.

| bug | what happened | reviewed |
| --- | --- | --- |
| [connection_from_before_a_swap_erases_only_in_the_retired_graph](connection_from_before_a_swap_erases_only_in_the_retired_graph.md) | A connection from before a swap erased only in the retired graph (fixed in part) | briefly |
| [copy_stores_an_erased_string_for_a_refused_write](copy_stores_an_erased_string_for_a_refused_write.md) | A copy stores an erased string for a write that would create its node, and is refused | no |
| [erased_link_of_a_node_imported_with_a_time_stays_in_files](erased_link_of_a_node_imported_with_a_time_stays_in_files.md) | The erased link of a node that was imported with a time stays in the files (fixed in part) | no |
| [large_write_is_refused_late](large_write_is_refused_late.md) | Large writes to full servers are refused late | no |
| [ranks_that_are_given_rank_skip_seeds_after_a_swap](ranks_that_are_given_rank_skip_seeds_after_a_swap.md) | Ranks that were given `rank=` skipped seeds after a swap (fixed in part) | no |
| [restore_from_disks_undoes_half_an_erasure](restore_from_disks_undoes_half_an_erasure.md) | A restore from disks undid an erasure in the graph, and not in its strings (fixed in part) | briefly |
| [swap_passes_a_copy_in_which_a_reversal_tied_the_other_way](swap_passes_a_copy_in_which_a_reversal_tied_the_other_way.md) | A swap passed a copy in which a reversal tied the other way (fixed in part) | briefly |
| [swap_passes_once_a_feed_that_was_late_is_declared_as_it_advises](swap_passes_once_a_feed_that_was_late_is_declared_as_it_advises.md) | A swap passed once a feed that was late was declared in the copy (fixed in part) | briefly |
| [workers_of_another_data_loader_keep_an_erased_node](workers_of_another_data_loader_keep_an_erased_node.md) | The workers of another `DataLoader` hand over an erased node | no |
| [writer_that_stalls_leaves_an_erased_string](writer_that_stalls_leaves_an_erased_string.md) | A writer that stalls and then dies leaves an erased string | no |
| [cut_into_writes_decides_whether_a_row_is_dropped](cut_into_writes_decides_whether_a_row_is_dropped.md) | How records are cut into writes decides whether a node is dropped | no |
| [exports_of_formats_11_and_12_are_not_whole](exports_of_formats_11_and_12_are_not_whole.md) | Some exports of formats 11 and 12 import as another graph | no |
| [follower_is_over_ten_seconds_behind_on_starved_cores](follower_is_over_ten_seconds_behind_on_starved_cores.md) | A follower is more than ten seconds behind on starved cores | no |
| [loop_of_one_batch_counts_as_a_look](loop_of_one_batch_counts_as_a_look.md) | A loop that trains on one batch counts as a look (fixed in part) | no |
| [merged_relation_takes_no_removal_with_feeds](merged_relation_takes_no_removal_with_feeds.md) | A relation that merges repeats takes no removal while the graph has feeds | no |
| [some_work_takes_more_memory_than_it_reserves](some_work_takes_more_memory_than_it_reserves.md) | Some work takes more memory than it reserves | no |
| [writes_wait_while_the_leader_loses_packets](writes_wait_while_the_leader_loses_packets.md) | Writes can wait for over three seconds while the leader loses many packets (fixed in part) | no |
| [unlistable_parts_or_earlier_stop_a_server](unlistable_parts_or_earlier_stop_a_server.md) | A folder of parts or of earlier checkpoints that could not be listed kept its server from starting (fixed in part) | yes |
| [slow_partition_crowds_out_other_writes](slow_partition_crowds_out_other_writes.md) | Writes to a slow partition crowded out those to others (fixed in part) | yes |
| [checkpoint_of_expired_rows_never_fits](checkpoint_of_expired_rows_never_fits.md) | A checkpoint of expired rows never fits, if another program has taken its room | no |
| [moved_cluster_waits_for_the_full_disk_with_the_longest_log](moved_cluster_waits_for_the_full_disk_with_the_longest_log.md) | A moved cluster waits for a full disk, if that alone has the longest log | no |
| [sealing_after_an_upgrade_doubles_the_disk_in_use](sealing_after_an_upgrade_doubles_the_disk_in_use.md) | Sealing after an upgrade from format 11 can double the disk in use for a while | no |
| [graph_backfilled_under_format_11_cannot_change_its_row_step](graph_backfilled_under_format_11_cannot_change_its_row_step.md) | A graph that was backfilled under format 11 cannot change its row step | no |
| [damaged_parts_of_every_snapshot_stop_the_catalog](damaged_parts_of_every_snapshot_stop_the_catalog.md) | The catalog waits for good if every member's files are damaged in the same place (fixed in part) | no |

## Shown impossible

| bug | what happened | reviewed |
| --- | --- | --- |
| [grpc_removal_is_ignored_by_an_old_server](grpc_removal_is_ignored_by_an_old_server.md) | An old server acknowledged a gRPC removal and ignored it | no |
| [pair_sees_the_first_row_of_an_end_that_its_payment_created](pair_sees_the_first_row_of_an_end_that_its_payment_created.md) | A labelled pair sees the first row of an end that its own payment created | no |
| [idle_feed_holds_back_the_clock_of_a_copy](idle_feed_holds_back_the_clock_of_a_copy.md) | A feed that was idle at the export holds back the copy's clock (fixed within one cluster) | no |
| [ingest_doubles_what_nothing_shows_to_be_old](ingest_doubles_what_nothing_shows_to_be_old.md) | An ingest writes old edges again if nothing shows that they are old | no |
| [ranks_that_take_turns_are_refused](ranks_that_take_turns_are_refused.md) | Ranks that take turns at a pass are refused as if only one used the loader | yes |
| [write_in_doubt_commits_much_later](write_in_doubt_commits_much_later.md) | A write in doubt was committed after more than a minute | yes |

## Fixed

| bug | what happened | reviewed |
| --- | --- | --- |
| [copy_of_a_copy_forgets_a_late_feed](copy_of_a_copy_forgets_a_late_feed.md) | A copy of a copy forgot that a feed was late in the first | briefly |
| [erasure_that_a_swap_overtakes_leaves_the_node_in_service](erasure_that_a_swap_overtakes_leaves_the_node_in_service.md) | An erasure that a swap overtook left the node in service, and said nothing | no |
| [grpc_removal_takes_integers_that_no_string_has](grpc_removal_takes_integers_that_no_string_has.md) | gRPC acknowledged a removal between integers that no string has | no |
| [rank_gets_empty_batches_after_erasures](rank_gets_empty_batches_after_erasures.md) | A rank got empty batches after erasures | briefly |
| [read_that_wakes_late_does_not_blame_the_lost_majority](read_that_wakes_late_does_not_blame_the_lost_majority.md) | A read that woke too late did not blame the lost majority | no |
| [removal_misses_a_late_edge_that_creates_its_idle_node_anew](removal_misses_a_late_edge_that_creates_its_idle_node_anew.md) | A removal missed a late edge that created its idle node anew | briefly |
| [swap_passes_while_an_erasure_is_between_steps](swap_passes_while_an_erasure_is_between_steps.md) | A swap passed while an erasure was between two steps | no |
| [backfill_replaces_a_current_row_that_had_no_time](backfill_replaces_a_current_row_that_had_no_time.md) | A backfill replaced a current row that had no time | briefly |
| [backup_after_an_erasure_makes_clean_servers_unready](backup_after_an_erasure_makes_clean_servers_unready.md) | A backup after an erasure made clean servers unready | briefly |
| [backup_copies_another_clusters_graph_from_a_reused_address](backup_copies_another_clusters_graph_from_a_reused_address.md) | A backup copied another cluster's graph from a reused address | briefly |
| [backup_needs_the_right_to_delete](backup_needs_the_right_to_delete.md) | A backup needed the right to delete | briefly |
| [backup_never_ends_on_a_slow_link](backup_never_ends_on_a_slow_link.md) | A backup never ended on a slow link | briefly |
| [backup_of_a_history_does_not_fit_its_own_cluster](backup_of_a_history_does_not_fit_its_own_cluster.md) | A backup of a history did not fit the cluster that it came from | no |
| [benchmarks_scorer_keeps_to_a_dead_server](benchmarks_scorer_keeps_to_a_dead_server.md) | The benchmark's gRPC caller kept calling servers that refused connections | briefly |
| [chargeback_removes_every_payment_of_its_pair](chargeback_removes_every_payment_of_its_pair.md) | A chargeback removed every payment of its pair | briefly |
| [chargeback_that_was_known_eight_days_ago_is_refused_with_false_advice](chargeback_that_was_known_eight_days_ago_is_refused_with_false_advice.md) | A late chargeback was refused with false advice | briefly |
| [chargeback_with_digit_ids_read_as_integers_is_acknowledged_and_lost](chargeback_with_digit_ids_read_as_integers_is_acknowledged_and_lost.md) | A chargeback whose ids were read as integers was lost | briefly |
| [committed_write_with_strings_is_not_acknowledged_while_a_partition_is_down](committed_write_with_strings_is_not_acknowledged_while_a_partition_is_down.md) | A committed write with strings was not acknowledged again while a partition was down | no |
| [committed_write_with_strings_is_refused_after_an_erasure](committed_write_with_strings_is_refused_after_an_erasure.md) | The repeat of a committed write was refused once one of its strings was erased | no |
| [connect_says_that_a_cluster_with_graphs_has_none](connect_says_that_a_cluster_with_graphs_has_none.md) | `connect` said that a cluster with graphs had none | no |
| [connection_from_before_a_swap_cannot_add_strings](connection_from_before_a_swap_cannot_add_strings.md) | A connection from before a swap could not add string ids | no |
| [converted_graph_gets_a_window_without_a_limit_on_jumps](converted_graph_gets_a_window_without_a_limit_on_jumps.md) | A graph from format 10 got a window without a limit on jumps | no |
| [copy_counts_fewer_superseded_rows](copy_counts_fewer_superseded_rows.md) | A copy counts fewer superseded rows than its original | no |
| [corrected_edge_is_lost_while_an_unrelated_feed_is_idle](corrected_edge_is_lost_while_an_unrelated_feed_is_idle.md) | A corrected edge was lost while another feed was idle | no |
| [data_that_is_not_the_graph](data_that_is_not_the_graph.md) | A loader took a `Data` with other edges or other times than the graph's | no |
| [disk_that_fails_to_sync_stops_a_server_that_is_short_of_memory](disk_that_fails_to_sync_stops_a_server_that_is_short_of_memory.md) | A disk that failed to sync stopped a server that was short of memory | no |
| [edge_ten_years_older_than_the_import_cannot_be_removed_by_its_time](edge_ten_years_older_than_the_import_cannot_be_removed_by_its_time.md) | An old edge could not be removed by its time | no |
| [empty_hint_stops_an_ingest_which_blames_another_record](empty_hint_stops_an_ingest_which_blames_another_record.md) | An empty hint stopped an ingest, which blamed another record | briefly |
| [erase_passes_over_the_first_id_of_a_file_with_a_byte_order_mark](erase_passes_over_the_first_id_of_a_file_with_a_byte_order_mark.md) | `shoal erase -` passed over ids after a byte order mark or before a space | briefly |
| [erased_edges_of_an_idle_node_stay_in_files_beside_a_pin](erased_edges_of_an_idle_node_stay_in_files_beside_a_pin.md) | The erased edges of an idle node stayed in files beside a pin | no |
| [erased_link_of_a_relation_without_times_stays_in_files](erased_link_of_a_relation_without_times_stays_in_files.md) | An erased link of a relation without times stayed in the files | no |
| [erased_node_never_expires_from_the_backup_of_a_quiet_graph](erased_node_never_expires_from_the_backup_of_a_quiet_graph.md) | An erased node never expired from the backup of a quiet graph | briefly |
| [erasing_a_string_loses_the_node_whose_hash_collides](erasing_a_string_loses_the_node_whose_hash_collides.md) | Erasing a string lost the node whose string had the same hash | no |
| [erasure_does_not_wait_for_queued_records_of_the_latest_time](erasure_does_not_wait_for_queued_records_of_the_latest_time.md) | An erasure did not wait for queued records of the latest time | briefly |
| [erasure_hides_an_innocent_link_of_a_merged_relation](erasure_hides_an_innocent_link_of_a_merged_relation.md) | An erasure hid another account's link, in a relation that merges repeats | briefly |
| [erasure_takes_a_minute_after_a_backup_that_has_finished](erasure_takes_a_minute_after_a_backup_that_has_finished.md) | An erasure took a minute after a backup that had finished | no |
| [erasure_that_does_not_fit_is_done_in_part](erasure_that_does_not_fit_is_done_in_part.md) | An erasure of over 8,000 ids that did not fit was done in part | briefly |
| [erasure_waits_for_a_base_that_a_slow_store_holds_up](erasure_waits_for_a_base_that_a_slow_store_holds_up.md) | An erasure waited for as long as a backup copied a partition | briefly |
| [erasure_while_a_server_is_down_stops_the_follower](erasure_while_a_server_is_down_stops_the_follower.md) | An erasure while a server was down stopped the follower | briefly |
| [every_server_takes_over_one_slow_erasure](every_server_takes_over_one_slow_erasure.md) | Every server took over one slow erasure | briefly |
| [expiry_lists_a_whole_backup_in_memory](expiry_lists_a_whole_backup_in_memory.md) | Expiry listed a whole backup in memory, and listings were trusted too far | briefly |
| [export_that_an_erasure_overtakes_while_it_sorts_succeeds](export_that_an_erasure_overtakes_while_it_sorts_succeeds.md) | An export succeeded although an erasure had overtaken it | briefly |
| [fast_feed_fills_the_memory_and_locks_out_the_slowest](fast_feed_fills_the_memory_and_locks_out_the_slowest.md) | A fast feed filled the memory, and locked out the slowest | no |
| [features_reply_lacks_the_integer_that_erase_needs](features_reply_lacks_the_integer_that_erase_needs.md) | graph.proto sent callers to `Features` for an id that it lacks | no |
| [feed_that_goes_idle_kills_every_server](feed_that_goes_idle_kills_every_server.md) | A feed that went idle got every server killed | no |
| [files_that_metadata_does_not_list_are_read](files_that_metadata_does_not_list_are_read.md) | Files that `_metadata` does not list were read | briefly |
| [finer_time_unit_shrinks_an_exports_window](finer_time_unit_shrinks_an_exports_window.md) | A finer unit shrank an export's window | briefly |
| [first_batches_of_a_job_all_get_turns_and_fail](first_batches_of_a_job_all_get_turns_and_fail.md) | A job's first batches all got turns, and failed | briefly |
| [first_string_ids_leave_a_gap_in_the_backup](first_string_ids_leave_a_gap_in_the_backup.md) | A graph's first string ids left a gap in its backup | briefly |
| [first_trainers_never_queue_for_turns](first_trainers_never_queue_for_turns.md) | The first trainers never queued for turns | briefly |
| [float16_gives_a_scorer_infinity_without_a_warning](float16_gives_a_scorer_infinity_without_a_warning.md) | float16 gave infinity for 70,000 | no |
| [follower_builds_its_new_base_on_files_that_are_being_deleted](follower_builds_its_new_base_on_files_that_are_being_deleted.md) | A follower built its new base on files that were being deleted | briefly |
| [follower_falls_a_minute_behind_a_healthy_cluster_whose_disks_are_fairly_full](follower_falls_a_minute_behind_a_healthy_cluster_whose_disks_are_fairly_full.md) | A follower fell a minute behind a healthy cluster whose disks were fairly full | briefly |
| [follower_reports_a_fresh_backup_after_its_folder_was_unmounted](follower_reports_a_fresh_backup_after_its_folder_was_unmounted.md) | A follower reported a fresh backup after its folder had been unmounted | briefly |
| [following_backup_slows_every_write_while_a_feed_lags](following_backup_slows_every_write_while_a_feed_lags.md) | A following backup slowed every write while a feed lagged | no |
| [grpc_feed_goes_idle_while_its_write_waits_for_strings](grpc_feed_goes_idle_while_its_write_waits_for_strings.md) | A gRPC feed went idle while its write waited for strings | no |
| [grpc_names_an_unknown_string_by_its_hash](grpc_names_an_unknown_string_by_its_hash.md) | gRPC named an unknown string by its hash | no |
| [grpc_replies_are_cut_off_far_below_their_share_of_memory](grpc_replies_are_cut_off_far_below_their_share_of_memory.md) | Large gRPC replies closed other callers' connections | briefly |
| [grpc_sample_fails_while_one_type_lacks_its_x](grpc_sample_fails_while_one_type_lacks_its_x.md) | gRPC's `Sample` failed while one type lacked its `x` | no |
| [grpc_says_unknown_node_beyond_max_lag](grpc_says_unknown_node_beyond_max_lag.md) | gRPC said that a node was unknown beyond `max_lag` | no |
| [guides_consumer_never_goes_on_after_its_feed_was_idle](guides_consumer_never_goes_on_after_its_feed_was_idle.md) | A consumer never went on after its feed was idle | briefly |
| [guides_scorer_and_trainer_cannot_start_after_a_type_is_added](guides_scorer_and_trainer_cannot_start_after_a_type_is_added.md) | The guide's scorer and trainer could not start after a type was added | no |
| [idle_servers_give_turns_without_limit](idle_servers_give_turns_without_limit.md) | Servers that held nothing of a graph gave turns without limit | briefly |
| [import_features_never_works_through_a_server_of_the_last_release](import_features_never_works_through_a_server_of_the_last_release.md) | `import_features` never worked through a server of 239b0ff6 | no |
| [import_never_ends_after_a_workers_mount_hangs](import_never_ends_after_a_workers_mount_hangs.md) | An import never ended after a worker's mount hung | no |
| [inference_dies_of_an_erasure](inference_dies_of_an_erasure.md) | `model.inference` died of an erasure | no |
| [inference_ignores_the_loaders_weights](inference_ignores_the_loaders_weights.md) | `model.inference` ignored the loader's weights | no |
| [ingest_of_removals_ignores_their_ids_and_removes_other_edges](ingest_of_removals_ignores_their_ids_and_removes_other_edges.md) | An ingest of removals ignored their ids | briefly |
| [ingest_takes_numbers_for_other_string_ids](ingest_takes_numbers_for_other_string_ids.md) | An ingest took numbers for other string ids | briefly |
| [ingest_with_fill_nulls_cannot_go_on_after_an_upgrade](ingest_with_fill_nulls_cannot_go_on_after_an_upgrade.md) | An ingest with `--fill-nulls` could not go on after an upgrade | no |
| [interrupted_restore_hides_a_copy_of_the_strings_from_every_erasure](interrupted_restore_hides_a_copy_of_the_strings_from_every_erasure.md) | An interrupted restore hid a copy of the strings from every erasure | no |
| [javascript_scorer_prints_garbage_for_16_bit_features](javascript_scorer_prints_garbage_for_16_bit_features.md) | The JavaScript scorer printed garbage for 16-bit features | no |
| [job_on_a_pin_cannot_resume_after_an_erasure](job_on_a_pin_cannot_resume_after_an_erasure.md) | A job could not resume after an erasure | no |
| [json_known_at_in_another_unit_leaks_the_future](json_known_at_in_another_unit_leaks_the_future.md) | A line's `known_at` in another unit leaked the future | briefly |
| [key_exchange_is_p384_and_makes_handshakes_dear](key_exchange_is_p384_and_makes_handshakes_dear.md) | Connections exchanged keys with P-384 | briefly |
| [known_at_in_the_names_of_folders_is_ignored](known_at_in_the_names_of_folders_is_ignored.md) | `known_at` in the names of folders was ignored | no |
| [lag_is_false_after_a_second_look_up_of_strings](lag_is_false_after_a_second_look_up_of_strings.md) | `lag` left out a second look-up of strings | no |
| [large_writes_take_the_scorers_room_ahead_of_the_clock](large_writes_take_the_scorers_room_ahead_of_the_clock.md) | Large writes took the scorer's room ahead of the clock | no |
| [last_step_of_erasing_a_hub_stops_all_reads_and_writes](last_step_of_erasing_a_hub_stops_all_reads_and_writes.md) | The last step of erasing a hub stopped all reads and writes | briefly |
| [late_edge_of_a_relation_without_times_is_not_counted](late_edge_of_a_relation_without_times_is_not_counted.md) | A late edge of a relation without times was not counted | briefly |
| [late_erasure_destroys_a_node_that_was_created_anew](late_erasure_destroys_a_node_that_was_created_anew.md) | A delayed erasure destroyed a node that had been created anew | briefly |
| [lines_lose_the_times_that_files_and_writes_heed](lines_lose_the_times_that_files_and_writes_heed.md) | Lines lost times that files and writes heed | briefly |
| [link_loader_on_a_pin_dies_of_an_erased_negative](link_loader_on_a_pin_dies_of_an_erased_negative.md) | A link loader on a pin died of an erased negative | no |
| [loader_ignores_the_weights_of_its_data](loader_ignores_the_weights_of_its_data.md) | A loader ignored the weights of its `Data` | no |
| [loader_on_a_history_with_a_few_old_edges_kills_every_server](loader_on_a_history_with_a_few_old_edges_kills_every_server.md) | A loader with `time_slice` got every server killed if a few edges were very old | no |
| [loader_on_nodes_with_many_versions_kills_every_server](loader_on_nodes_with_many_versions_kills_every_server.md) | A loader with `time_slice` got every server killed if nodes had many versions | no |
| [loaders_behind_one_full_link_get_no_batch](loaders_behind_one_full_link_get_no_batch.md) | Loaders that shared a full link got no batch from 16 servers | briefly |
| [lost_partition_fails_grpc_calls_that_do_not_touch_it](lost_partition_fails_grpc_calls_that_do_not_touch_it.md) | Calls for a lost partition took all threads of a server | briefly |
| [manuals_call_that_purges_now_is_refused_on_a_graph_with_types](manuals_call_that_purges_now_is_refused_on_a_graph_with_types.md) | `graph.erase([])` was refused on a graph with types | briefly |
| [manuals_grpc_writer_crashes_in_a_long_outage](manuals_grpc_writer_crashes_in_a_long_outage.md) | The manual's gRPC writer crashed in a long outage | no |
| [missing_string_id_fails_a_read_while_the_catalog_is_down](missing_string_id_fails_a_read_while_the_catalog_is_down.md) | An unknown string failed a read while the catalog was down | no |
| [moving_the_cluster_destroys_a_graph_that_came_from_a_backup](moving_the_cluster_destroys_a_graph_that_came_from_a_backup.md) | Moving a cluster destroyed a graph that came from a backup | no |
| [name_of_several_servers_reaches_only_the_first](name_of_several_servers_reaches_only_the_first.md) | A name with several addresses reached only the first | briefly |
| [one_busy_counter_stops_a_server_from_managing_its_memory](one_busy_counter_stops_a_server_from_managing_its_memory.md) | One node with a row each second stopped a server from managing its memory | no |
| [one_erasure_ends_every_renewal](one_erasure_ends_every_renewal.md) | One erasure ended every renewal | briefly |
| [one_erasure_stops_the_last_releases_loaders_on_the_live_graph](one_erasure_stops_the_last_releases_loaders_on_the_live_graph.md) | One erasure stopped the loaders of 239b0ff6 on the live graph | no |
| [one_grpc_sample_gets_a_server_killed](one_grpc_sample_gets_a_server_killed.md) | One gRPC `Sample` got a server killed | no |
| [one_hung_mount_keeps_an_import_from_starting](one_hung_mount_keeps_an_import_from_starting.md) | One hung mount kept an import from starting | no |
| [one_slow_trainer_holds_the_only_turn_and_stalls_all_others](one_slow_trainer_holds_the_only_turn_and_stalls_all_others.md) | One job behind a slow link held the only turn | no |
| [options_are_ignored_for_a_typed_export](options_are_ignored_for_a_typed_export.md) | Options were ignored for an export with types | briefly |
| [pairs_use_the_window_of_an_earlier_epoch](pairs_use_the_window_of_an_earlier_epoch.md) | `sample_pairs` used the window of an earlier epoch | no |
| [pyg_loader_on_the_live_graph_dies_of_an_erasure](pyg_loader_on_the_live_graph_dies_of_an_erasure.md) | PyG's loaders on the live graph died of an erasure | no |
| [pyg_workers_hand_over_an_erased_node](pyg_workers_hand_over_an_erased_node.md) | PyG's workers handed over an erased node | no |
| [ranks_on_one_pin_deal_differently_after_an_erasure](ranks_on_one_pin_deal_differently_after_an_erasure.md) | Ranks on one pin dealt differently after an erasure | no |
| [reads_never_recover_from_their_own_reconnections](reads_never_recover_from_their_own_reconnections.md) | Python services kept three healthy servers down by reconnecting | briefly |
| [reboot_of_the_followers_machine_leaves_a_gap_in_the_backup](reboot_of_the_followers_machine_leaves_a_gap_in_the_backup.md) | A reboot of the follower's machine left a gap in the backup | briefly |
| [redelivered_file_of_removals_removes_later_edges](redelivered_file_of_removals_removes_later_edges.md) | A file of removals that came again removed later edges | briefly |
| [removal_ahead_in_an_empty_relation_costs_the_proof](removal_ahead_in_an_empty_relation_costs_the_proof.md) | A removal in an empty relation cost the proof | briefly |
| [removal_ignores_a_time_in_its_folders_name_or_an_id_of_text](removal_ignores_a_time_in_its_folders_name_or_an_id_of_text.md) | A removal ignored a time in its folder's name, or an id of text | no |
| [removal_in_the_year_9999_is_imported](removal_in_the_year_9999_is_imported.md) | A removal in the year 9999 was imported | briefly |
| [removal_of_a_hubs_edges_fails_other_clients](removal_of_a_hubs_edges_fails_other_clients.md) | One removal of a hub's edges made other clients fail | no |
| [removal_with_a_time_in_another_unit_removes_nothing](removal_with_a_time_in_another_unit_removes_nothing.md) | A removal with a time in another unit removed nothing | briefly |
| [removal_with_its_own_time_and_an_id_now_removes_nothing](removal_with_its_own_time_and_an_id_now_removes_nothing.md) | A removal's own time was taken for its edge's | no |
| [removals_that_wait_on_a_hub_let_one_read_kill_every_server](removals_that_wait_on_a_hub_let_one_read_kill_every_server.md) | Removals that waited on a hub let one read get every server killed | no |
| [removed_link_comes_back_in_a_copy_of_a_graph_without_a_clock](removed_link_comes_back_in_a_copy_of_a_graph_without_a_clock.md) | A removed link came back in a copy | briefly |
| [renewal_loses_a_chargeback_and_the_swap_allows_it](renewal_loses_a_chargeback_and_the_swap_allows_it.md) | A renewal lost a chargeback, and the swap allowed it | briefly |
| [renewal_stops_a_running_job_whose_ranks_are_given_rank](renewal_stops_a_running_job_whose_ranks_are_given_rank.md) | A renewal stopped a running job whose ranks were given `rank=` | no |
| [renewals_import_command_fails_on_a_graph_with_types](renewals_import_command_fails_on_a_graph_with_types.md) | The renewal's import failed on a graph with types | no |
| [renewed_graph_stores_an_erased_string_again](renewed_graph_stores_an_erased_string_again.md) | A renewed graph stored an erased string again | no |
| [replica_of_a_lost_history_is_served](replica_of_a_lost_history_is_served.md) | A replica of a lost history was served if its folder was put back by hand | no |
| [restarted_replica_of_strings_saves_other_files_than_its_peers](restarted_replica_of_strings_saves_other_files_than_its_peers.md) | A restarted replica of strings saved other files than its peers | no |
| [restore_before_an_erasure_gives_a_node_without_its_string](restore_before_an_erasure_gives_a_node_without_its_string.md) | A restore to before an erasure gave a node without its string | briefly |
| [restore_that_does_not_fit_kills_every_server_again_at_each_start](restore_that_does_not_fit_kills_every_server_again_at_each_start.md) | A restore that did not fit killed every server, again at each start | no |
| [restored_graph_with_feeds_cannot_erase](restored_graph_with_feeds_cannot_erase.md) | A restored graph with feeds could not erase | briefly |
| [reversal_is_lost_if_the_consumer_of_its_payment_was_away_for_30_seconds](reversal_is_lost_if_the_consumer_of_its_payment_was_away_for_30_seconds.md) | A reversal was lost if its payment's feed was idle | briefly |
| [rolling_update_on_kubernetes_can_stop_a_second_replica](rolling_update_on_kubernetes_can_stop_a_second_replica.md) | A rolling update on Kubernetes could stop a second replica | no |
| [round_merges_integer_codes](round_merges_integer_codes.md) | `--round` merged integer codes | briefly |
| [round_refuses_an_amount_that_happens_to_be_whole](round_refuses_an_amount_that_happens_to_be_whole.md) | `--round` refused an amount that happened to be whole | no |
| [rows_in_memory_get_every_write_refused_for_good](rows_in_memory_get_every_write_refused_for_good.md) | Narrow rows in memory got every write refused for good | no |
| [rows_in_seconds_beside_edges_in_milliseconds_leak](rows_in_seconds_beside_edges_in_milliseconds_leak.md) | Rows in seconds leaked beside edges in milliseconds | briefly |
| [run_on_a_pin_changes_in_silence_after_an_erasure](run_on_a_pin_changes_in_silence_after_an_erasure.md) | A run on a pin changed in silence after an erasure | no |
| [scoring_never_recovers_from_a_short_outage](scoring_never_recovers_from_a_short_outage.md) | Scoring and writes stayed down after two servers had paused for four seconds | briefly |
| [second_backup_hides_that_the_follower_has_died](second_backup_hides_that_the_follower_has_died.md) | A second backup hid that the follower had died | briefly |
| [serial_dates_and_nan_pass_in_silence](serial_dates_and_nan_pass_in_silence.md) | Serial dates and NaN passed in silence | briefly |
| [silent_giver_of_turns_slows_every_batch_for_good](silent_giver_of_turns_slows_every_batch_for_good.md) | A giver of turns that hung slowed every batch with a short timeout | no |
| [slow_grpc_reader_holds_the_room_for_replies_and_fails_a_scorer](slow_grpc_reader_holds_the_room_for_replies_and_fails_a_scorer.md) | A slow reader of large replies failed a scorer's calls | no |
| [small_batches_of_two_kinds_wait_for_turns](small_batches_of_two_kinds_wait_for_turns.md) | Small batches of two kinds waited for turns | briefly |
| [small_reads_of_quiet_nodes_get_the_server_killed](small_reads_of_quiet_nodes_get_the_server_killed.md) | Small reads of quiet nodes got a server killed | no |
| [small_write_of_empty_sections_gets_a_server_killed](small_write_of_empty_sections_gets_a_server_killed.md) | A write of empty sections got a server killed | no |
| [stray_file_stops_every_purge](stray_file_stops_every_purge.md) | A stray file stopped every purge, and the status said nothing | briefly |
| [swap_accepts_a_copy_whose_feed_was_late](swap_accepts_a_copy_whose_feed_was_late.md) | A swap accepted a copy in which a feed had been late | no |
| [swap_and_resume_ignore_known_at](swap_and_resume_ignore_known_at.md) | A swap and a resumed ingest ignored `known_at` | briefly |
| [swap_believes_a_restored_copy_that_has_dropped_a_group](swap_believes_a_restored_copy_that_has_dropped_a_group.md) | A swap believed a restored copy that had dropped a group | no |
| [swap_compares_only_the_start_of_a_binary_bookmark](swap_compares_only_the_start_of_a_binary_bookmark.md) | A swap compared only the start of a binary bookmark | no |
| [swap_with_a_copy_called_default_needs_no_proof](swap_with_a_copy_called_default_needs_no_proof.md) | A swap with a copy called `default` needed no proof | no |
| [two_graphs_that_begin_a_backup_at_one_url_spoil_it_and_verify_passes](two_graphs_that_begin_a_backup_at_one_url_spoil_it_and_verify_passes.md) | Two graphs that began a backup at one URL spoiled it, and `--verify` passed | briefly |
| [values_that_changed_in_silence](values_that_changed_in_silence.md) | Three ways in which a value changed in silence | no |
| [verify_passes_a_backup_that_has_lost_a_piece_of_its_log](verify_passes_a_backup_that_has_lost_a_piece_of_its_log.md) | `--verify` passed a backup that had lost a piece of its log | briefly |
| [weighted_read_as_of_a_time_panics_after_a_removal_ahead_of_the_clock](weighted_read_as_of_a_time_panics_after_a_removal_ahead_of_the_clock.md) | A weighted read as of a time panicked in every replica | briefly |
| [window_without_a_unit_deletes_every_edge](window_without_a_unit_deletes_every_edge.md) | A window without a unit deleted every edge | no |
| [worker_imports_its_damaged_copy_of_an_export](worker_imports_its_damaged_copy_of_an_export.md) | A worker imported its damaged copy of an export | briefly |
| [write_drops_a_scalar_time_beside_removals_or_rows](write_drops_a_scalar_time_beside_removals_or_rows.md) | A write dropped a time that belonged to no record | briefly |
| [write_that_the_catalog_refuses_stores_an_erased_string_again](write_that_the_catalog_refuses_stores_an_erased_string_again.md) | A write that the catalog refused stored an erased string again | briefly |
| [zeros_for_missing_nodes_get_a_server_killed](zeros_for_missing_nodes_get_a_server_killed.md) | Reads with `missing="zeros"` got a server killed | no |
| [pin_lacks_nodes_in_a_long_history](pin_lacks_nodes_in_a_long_history.md) | The checker saw a pin lack two nodes, in a long history | no |
| [removal_outgrows_memory](removal_outgrows_memory.md) | One removal took a server past its memory | no |
| [erasing_a_hub_outgrows_memory](erasing_a_hub_outgrows_memory.md) | Erasing a hub took a server past its memory | no |
| [copy_drops_the_other_end_of_an_erased_link](copy_drops_the_other_end_of_an_erased_link.md) | A copy dropped a node that an erased link had kept | no |
| [count_has_erased_nodes_that_go_idle](count_has_erased_nodes_that_go_idle.md) | A count had erased nodes for a moment as they went idle | no |
| [name_leads_to_another_server](name_leads_to_another_server.md) | Servers that exchanged IP addresses never became ready | no |
| [imported_feature_from_just_before_its_node_was_hidden_until_the_next_step](imported_feature_from_just_before_its_node_was_hidden_until_the_next_step.md) | An imported feature from just before its node was hidden until the next step | no |
| [follower_reports_a_backup_that_is_gone](follower_reports_a_backup_that_is_gone.md) | A follower reported a backup whose folder had been moved away | no |
| [compressed_write_is_in_doubt_for_ever](compressed_write_is_in_doubt_for_ever.md) | A compressed write was in doubt for ever | no |
| [grpc_write_after_a_renewal_stops_every_backup](grpc_write_after_a_renewal_stops_every_backup.md) | One gRPC write after a renewal stopped every export | no |
| [reader_of_a_swapped_out_graph_reports_no_lag](reader_of_a_swapped_out_graph_reports_no_lag.md) | The reader of a swapped-out graph reported no lag | no |
| [read_fails_with_anothers_partitions](read_fails_with_anothers_partitions.md) | A read failed for partitions that only another read needed | no |
| [typed_export_refuses_a_corrected_count](typed_export_refuses_a_corrected_count.md) | A typed export refused a corrected count | no |
| [relation_added_to_an_export_makes_the_replayed_payments_late](relation_added_to_an_export_makes_the_replayed_payments_late.md) | A relation that was added to an export made the replayed payments late | no |
| [json_ids_as_text_or_with_a_point_are_refused](json_ids_as_text_or_with_a_point_are_refused.md) | Ids in JSON were refused as text or with a point | no |
| [relation_whose_time_has_another_name_is_timeless](relation_whose_time_has_another_name_is_timeless.md) | A relation whose time had another name had no times | no |
| [known_at_of_a_row_is_ignored](known_at_of_a_row_is_ignored.md) | The `known_at` of a row was ignored | no |
| [ingest_forgets_the_imports_column_of_times](ingest_forgets_the_imports_column_of_times.md) | An ingest forgot the import's column of times | no |
| [second_renewal_stores_a_row_that_the_first_copy_supersedes](second_renewal_stores_a_row_that_the_first_copy_supersedes.md) | The copy of an earlier release's copy stores a row that its parent supersedes | no |
| [export_with_nodes_imported_ahead_of_the_clock_cannot_be_ingested](export_with_nodes_imported_ahead_of_the_clock_cannot_be_ingested.md) | An export with nodes that were imported ahead of the clock cannot be ingested whole | no |
| [ingested_copy_with_a_written_added_group_gets_no_proof](ingested_copy_with_a_written_added_group_gets_no_proof.md) | An ingested copy gets no proof if a group was added, or imported edges have no times | no |
| [ingest_writes_a_new_nodes_row_again_over_another_feeds_later_one](ingest_writes_a_new_nodes_row_again_over_another_feeds_later_one.md) | An ingest wrote a new node's undated row again, over another feed's later one | no |
| [renewed_copy_stores_an_ingests_undated_row_twice_and_its_parent_once](renewed_copy_stores_an_ingests_undated_row_twice_and_its_parent_once.md) | A copy stores a slower feed's undated row twice, and its parent once | no |
| [ingest_of_logins_is_stuck_when_the_refused_record_is_removed](ingest_of_logins_is_stuck_when_the_refused_record_is_removed.md) | An ingest is stuck if the record that placed an edge without `known_at` is removed | no |
| [resumed_ingest_of_format_13_ignores_known_at](resumed_ingest_of_format_13_ignores_known_at.md) | An ingest that an earlier release began goes on without `known_at`, in silence | no |
| [ranks_that_use_shared_loaders_in_another_order_each_take_all_seeds](ranks_that_use_shared_loaders_in_another_order_each_take_all_seeds.md) | Ranks that made and used the same loaders in different orders each took all seeds | no |
| [lagging_feed_stalls_the_trainers](lagging_feed_stalls_the_trainers.md) | A feed that lagged stalled the trainers, and one that stopped got servers killed | no |
| [lightning_repeats_the_batches_of_a_short_loader](lightning_repeats_the_batches_of_a_short_loader.md) | Lightning repeated the batches of a short loader | no |
| [governed_folders](../governed-folders.md) | A Spark stream lost a day, failed jobs doubled edges, a key was read as a URL, and `NULL` became a hub | no |
| [sound_checkpoint_is_deleted_while_its_replica_waits_for_repair](sound_checkpoint_is_deleted_while_its_replica_waits_for_repair.md) | The only sound checkpoint was deleted while its replica waited for a repair | no |
| [malformed_line_backdates_the_undated_logins_that_begin_later_files](malformed_line_backdates_the_undated_logins_that_begin_later_files.md) | A malformed line let edges without `known_at` go ahead of earlier files | no |
| [write_without_times_waits_for_good_in_a_copy](write_without_times_waits_for_good_in_a_copy.md) | A write without times could wait for good in a copy | no |
| [login_before_its_nodes_row_is_hidden_if_they_share_a_write](login_before_its_nodes_row_is_hidden_if_they_share_a_write.md) | An edge without a time does not create its node before a row of the same write | no |
| [known_at_in_a_sequence_follows_the_fastest_feed](known_at_in_a_sequence_follows_the_fastest_feed.md) | In a sequence, an edge's `known_at` can follow the fastest feed | no |
| [row_without_a_time_loses_to_an_earlier_one_of_its_sequence](row_without_a_time_loses_to_an_earlier_one_of_its_sequence.md) | A row without a time can lose to an earlier row of its sequence | no |
| [ingest_of_a_group_ignores_the_column_that_the_user_names](ingest_of_a_group_ignores_the_column_that_the_user_names.md) | An ingest read a group's own columns although the user had named another | no |
| [renewed_graph_leaves_out_rows_of_an_added_group](renewed_graph_leaves_out_rows_of_an_added_group.md) | A copy left out rows of an added group that the original stored | no |
| [ingested_undated_nodes_count_as_another_writer](ingested_undated_nodes_count_as_another_writer.md) | The undated nodes of an ingested export counted as another writer's records | no |
| [ingest_of_a_typed_export_skips_rows_of_zeros](ingest_of_a_typed_export_skips_rows_of_zeros.md) | An ingest of an export with types or groups skipped rows of zeros | no |
| [ingest_doubles_a_deleted_file_whose_time_zone_is_corrected](ingest_doubles_a_deleted_file_whose_time_zone_is_corrected.md) | An ingest wrote a deleted file again once its times had been shifted | no |
| [ingest_of_a_file_backdates_logins_without_known_at](ingest_of_a_file_backdates_logins_without_known_at.md) | An ingest dated edges with an empty `known_at` before all the others of their file | no |
| [ingest_ignores_a_change_of_known_at](ingest_ignores_a_change_of_known_at.md) | An ingest did not notice that a file's `known_at` had changed | no |
| [ingest_stops_for_good_at_a_node_that_is_about_to_go_idle](ingest_stops_for_good_at_a_node_that_is_about_to_go_idle.md) | An ingest stopped for good at a node that was about to go idle | no |
| [known_at_of_a_login_is_taken_and_dropped_before_the_upgrade](known_at_of_a_login_is_taken_and_dropped_before_the_upgrade.md) | Before `shoal upgrade`, the `known_at` of an edge without a time was dropped | no |
| [files_of_logins_with_known_at_make_each_other_late](files_of_logins_with_known_at_make_each_other_late.md) | Files of a relation without times made each other late | no |
| [clock_passes_a_feed_that_writes_records_without_times](clock_passes_a_feed_that_writes_records_without_times.md) | A feed that writes only records without times goes idle | no |
| [copy_loses_a_waiting_row_of_a_node_imported_ahead_of_the_clock](copy_loses_a_waiting_row_of_a_node_imported_ahead_of_the_clock.md) | A copy lost a waiting row of a node that was imported ahead of the clock | no |
| [first_integer_time_has_no_limit](first_integer_time_has_no_limit.md) | A graph's first integer time could be in any unit | no |
| [first_row_of_an_ingest_is_dropped_if_a_faster_feed_made_its_node](first_row_of_an_ingest_is_dropped_if_a_faster_feed_made_its_node.md) | A new node's first row was dropped if a faster feed had named that node | no |
| [ingest_dates_a_days_rows_by_the_fastest_feed](ingest_dates_a_days_rows_by_the_fastest_feed.md) | An ingest dated a day's rows by the fastest feed | no |
| [ingest_ignores_known_at_of_a_relation_without_times](ingest_ignores_known_at_of_a_relation_without_times.md) | An ingest ignored `known_at` in a relation without times | no |
| [late_row_after_an_undated_record_is_first_in_a_sequence](late_row_after_an_undated_record_is_first_in_a_sequence.md) | In a sequence, a late row after a record without a time counts as its node's first | no |
| [one_nodes_two_rows_backdate_every_undated_row_of_an_ingest](one_nodes_two_rows_backdate_every_undated_row_of_an_ingest.md) | One node's two rows moved back every row without a time in an ingest | no |
| [row_without_a_time_is_superseded_by_an_imported_one](row_without_a_time_is_superseded_by_an_imported_one.md) | A row without a time is superseded by an imported one that is ahead of the clock | no |
| [small_server_stays_behind_until_it_is_restarted](small_server_stays_behind_until_it_is_restarted.md) | A server whose memory barely held its replicas stayed behind until it was restarted | no |
| [typed_export_cannot_be_ingested](typed_export_cannot_be_ingested.md) | An export with types or groups could not be ingested | no |
| [ingested_export_zeroes_a_slower_feeds_row](ingested_export_zeroes_a_slower_feeds_row.md) | In an ingested export, a node's zeros replaced a slower feed's row | no |
| [ingest_discards_rows_while_x_is_dropped](ingest_discards_rows_while_x_is_dropped.md) | An ingest discarded its rows while `x` was dropped | no |
| [ingest_reads_a_column_named_as_its_group_in_place_of_the_groups_own](ingest_reads_a_column_named_as_its_group_in_place_of_the_groups_own.md) | An ingest read a column that had its group's name in place of the group's own | no |
| [diverged_member_with_equal_counters_goes_unnoticed](diverged_member_with_equal_counters_goes_unnoticed.md) | A member that had diverged went unnoticed if its counters agreed | no |
| [status_of_two_histories_gives_useless_advice](status_of_two_histories_gives_useless_advice.md) | With two histories, the status gave advice that could not help | no |
| [set_feeds_refuses_a_list_within_its_limits](set_feeds_refuses_a_list_within_its_limits.md) | `set_feeds` refused a list that was within its limits | no |
| [ready_stays_200_without_a_catalog](ready_stays_200_without_a_catalog.md) | `/ready` stayed 200 without a catalog | no |
| [waiting_edges_or_graphs_lock_out_the_slowest_feed](waiting_edges_or_graphs_lock_out_the_slowest_feed.md) | A fast feed's edges, or the rows of many graphs, locked out the slowest feed | no |
| [read_threads_come_to_outrank_writes](read_threads_come_to_outrank_writes.md) | Read threads came to outrank writes, Raft and compaction | no |
| [write_is_refused_or_taken_by_the_speed_of_feeds](write_is_refused_or_taken_by_the_speed_of_feeds.md) | The speed of feeds decides whether a write is refused | no |
| [writes_wait_for_a_compaction_that_gives_way](writes_wait_for_a_compaction_that_gives_way.md) | Writes waited for a compaction that gave way to every other program | no |
| [full_disk_has_no_room_to_merge_a_hub](full_disk_has_no_room_to_merge_a_hub.md) | Writes could leave a disk no room to merge a hub | no |
| [catching_up_outgrows_128_mib](catching_up_outgrows_128_mib.md) | A server of 128 MiB could outgrow it while it caught up | no |
| [warehouse_null_becomes_a_device_that_links_accounts](warehouse_null_becomes_a_device_that_links_accounts.md) | A warehouse's null became a node | no |
| [seconds_beside_timestamps_are_taken_for_1970](seconds_beside_timestamps_are_taken_for_1970.md) | Epoch seconds beside timestamps were taken for 1970 | no |
| [ingest_doubles_edges_with_ids_that_return_with_a_later_known_at](ingest_doubles_edges_with_ids_that_return_with_a_later_known_at.md) | An ingest doubled edges that came again with a later `known_at` | no |
| [swap_forgets_feeds_declared_after_the_export](swap_forgets_feeds_declared_after_the_export.md) | A swap lost the feeds that were declared after the export | no |
| [copy_zeroes_first_rows_of_an_added_group_at_the_horizon](copy_zeroes_first_rows_of_an_added_group_at_the_horizon.md) | A copy had zeros for first rows from the horizon's step | no |
| [rows_that_have_waited_stay_in_memory_and_stop_level_feeds](rows_that_have_waited_stay_in_memory_and_stop_level_feeds.md) | Rows that have waited for the clock stay in memory for the retention time | no |
| [two_string_hints_in_a_tuple_are_taken_for_a_type](two_string_hints_in_a_tuple_are_taken_for_a_type.md) | A tuple of two string hints is taken for a type and its ids | no |
| [lightning_resumed_twice_repeats_half_a_pass](lightning_resumed_twice_repeats_half_a_pass.md) | A Lightning run that is resumed twice repeats part of a pass | no |
| [import_of_features_with_a_long_past_never_fits](import_of_features_with_a_long_past_never_fits.md) | `import_features` needed memory for every version of its past | no |
| [renewal_of_a_folders_feed_can_never_be_swapped](renewal_of_a_folders_feed_can_never_be_swapped.md) | A copy that read two runs' files in one run was never proved | no |
| [ingest_doubles_bare_edges_that_return_mixed](ingest_doubles_bare_edges_that_return_mixed.md) | An ingest doubled edges without times or ids that returned among new ones | no |
| [ingest_doubles_a_file_that_was_corrected_while_it_was_away](ingest_doubles_a_file_that_was_corrected_while_it_was_away.md) | An ingest doubled a file that was corrected while a run found it away | no |
| [writer_can_give_a_graph_the_proof_for_a_swap](writer_can_give_a_graph_the_proof_for_a_swap.md) | A writer could set the bookmarks on which a swap relies | no |
| [export_without_features_is_refused_after_pyarrow](export_without_features_is_refused_after_pyarrow.md) | An export without features was refused after pyarrow had written it again | no |
| [copy_of_a_graph_without_x_has_an_empty_x](copy_of_a_graph_without_x_has_an_empty_x.md) | The copy of a graph whose `x` was dropped had an empty `x` | no |
| [export_of_a_pin_has_the_activity_of_today](export_of_a_pin_has_the_activity_of_today.md) | The export of an old pin gave each node today's last activity | no |
| [export_of_a_pin_has_wrong_row_times_after_a_restart](export_of_a_pin_has_wrong_row_times_after_a_restart.md) | After restarts, the export of a pin had later row times than the pin | no |
| [pin_of_the_last_release_gives_another_batch](pin_of_the_last_release_gives_another_batch.md) | A pin from format 12 can give another batch with this release | no |
| [client_of_the_last_release_caches_a_row_from_the_future](client_of_the_last_release_caches_a_row_from_the_future.md) | A client of format 12 can cache a new node's row for too early a time | no |
| [rolling_upgrade_gives_one_epoch_and_seed_two_batches](rolling_upgrade_gives_one_epoch_and_seed_two_batches.md) | During an upgrade from format 11, one epoch and seed give two batches | no |
| [conversion_makes_a_feeds_next_rows_superseded](conversion_makes_a_feeds_next_rows_superseded.md) | After an upgrade from format 10, a feed's next late rows are superseded | no |
| [ranks_that_make_every_shards_loader_in_advance_share_them](ranks_that_make_every_shards_loader_in_advance_share_them.md) | Ranks that make every shard's loader in advance share each shard | no |
| [cache_keeps_a_row_after_a_slower_feed_creates_its_node_sooner](cache_keeps_a_row_after_a_slower_feed_creates_its_node_sooner.md) | A cache kept a row after a slower feed had created its node sooner | no |
| [draw_from_a_hub_copies_all_its_waiting_edges_for_each_seed](draw_from_a_hub_copies_all_its_waiting_edges_for_each_seed.md) | A batch copied a hub's waiting edges for each seed, and killed its server | no |
| [new_nodes_ahead_of_the_clock_kill_the_server](new_nodes_ahead_of_the_clock_kill_the_server.md) | New nodes ahead of the clock killed the server | no |
| [waiting_rows_fill_the_memory_and_lock_out_the_slowest_feed](waiting_rows_fill_the_memory_and_lock_out_the_slowest_feed.md) | A fast feed's rows filled the memory, and locked out the slowest feed | no |
| [cached_inference_mixes_up_nodes_once_one_goes_idle](cached_inference_mixes_up_nodes_once_one_goes_idle.md) | Cached inference mixed up nodes once one had gone idle | no |
| [dropped_groups_keep_their_row_times_for_ever](dropped_groups_keep_their_row_times_for_ever.md) | A dropped group kept the times of its late rows for ever | no |
| [export_rewritten_in_another_unit_loses_its_window](export_rewritten_in_another_unit_loses_its_window.md) | An export that was written again in another unit lost its window | no |
| [export_with_undated_rows_is_refused_after_pandas](export_with_undated_rows_is_refused_after_pandas.md) | An export with undated rows was refused after pandas had written it | no |
| [first_rows_of_many_groups_kill_servers_in_containers](first_rows_of_many_groups_kill_servers_in_containers.md) | The first rows of many groups got every server killed for memory | no |
| [full_disk_frees_one_group_at_a_time](full_disk_frees_one_group_at_a_time.md) | A full disk was freed one group at a time | no |
| [ingest_dates_a_null_time_before_the_days_payments](ingest_dates_a_null_time_before_the_days_payments.md) | An ingest dated a row with a null time before the day's payments | no |
| [ingest_doubles_edges_with_ids_at_a_hub_or_with_a_shared_id](ingest_doubles_edges_with_ids_at_a_hub_or_with_a_shared_id.md) | An ingest missed old edges at a hub, or beside a shared id | no |
| [ingest_doubles_the_tail_of_a_grown_file_that_was_away](ingest_doubles_the_tail_of_a_grown_file_that_was_away.md) | An ingest doubled the tail of a grown file that was away | no |
| [ingest_skips_rows_that_come_again_under_a_free_name](ingest_skips_rows_that_come_again_under_a_free_name.md) | An ingest skipped rows that came again under a free name | no |
| [ingest_stops_when_its_group_returns_with_the_same_columns](ingest_stops_when_its_group_returns_with_the_same_columns.md) | An ingest stopped when its group had been replaced several times by an equal one | no |
| [ingested_export_lacks_activity_feeds_and_horizon](ingested_export_lacks_activity_feeds_and_horizon.md) | An ingested export lacked its nodes' activity, its feeds and its horizon | no |
| [len_of_a_split_loader_on_rank_0_breaks_the_next_shared_loader](len_of_a_split_loader_on_rank_0_breaks_the_next_shared_loader.md) | Asking one rank for the length of its part broke the next shared loader | no |
| [list_columns_of_other_widths_spill_into_each_other](list_columns_of_other_widths_spill_into_each_other.md) | Columns of lists with other widths spilled into each other | no |
| [long_history_evicts_the_newest_rows_of_other_groups](long_history_evicts_the_newest_rows_of_other_groups.md) | One group's long past kept some newest rows of the others on disk | no |
| [paused_server_makes_small_servers_refuse_writes](paused_server_makes_small_servers_refuse_writes.md) | After a pause, small servers refused writes as overloaded, and the status said nothing | no |
| [pin_keeps_a_failed_import_of_features_unseen](pin_keeps_a_failed_import_of_features_unseen.md) | A pin kept the rows of a failed `import_features`, and the status did not say so | no |
| [ranks_that_rotate_their_own_shards_are_refused](ranks_that_rotate_their_own_shards_are_refused.md) | Ranks that passed their parts of the seeds round were refused | no |
| [renewal_dates_a_feeds_own_labels_before_its_payments](renewal_dates_a_feeds_own_labels_before_its_payments.md) | A renewal dated a feed's own labels before its payments | no |
| [small_write_to_many_groups_exhausts_the_address_space](small_write_to_many_groups_exhausts_the_address_space.md) | A small write to many groups killed servers that had `ulimit -d` or `-v` | no |
| [two_hanging_graphs_stop_all_small_checkpoints](two_hanging_graphs_stop_all_small_checkpoints.md) | Two graphs whose files hung stopped the small checkpoints of all others | no |
| [writes_are_refused_while_compaction_is_behind](writes_are_refused_while_compaction_is_behind.md) | Writes were told that memory was full when compaction was only behind | no |
| [zeros_of_a_new_node_replace_its_row](zeros_of_a_new_node_replace_its_row.md) | In a sequence, a new node's zeros replaced its row | no |
| [batch_lacks_an_x_that_its_epoch_has](batch_lacks_an_x_that_its_epoch_has.md) | A batch lacked an `x` that its epoch had | no |
| [brief_loops_count_as_looks](brief_loops_count_as_looks.md) | Loops of two or three batches were repeated in silence | no |
| [cluster_holds_only_64_graphs_with_string_ids](cluster_holds_only_64_graphs_with_string_ids.md) | A cluster held only 64 graphs with string ids | no |
| [copy_loses_what_waits_for_the_clock](copy_loses_what_waits_for_the_clock.md) | A copy lost the dates of edges without times, and stored rows that still waited | no |
| [counts_of_a_windowed_graph_mix_epochs](counts_of_a_windowed_graph_mix_epochs.md) | The counts of a graph with a window mixed epochs | no |
| [device_that_a_payment_creates_exists_before_that_payment](device_that_a_payment_creates_exists_before_that_payment.md) | A node that came with a payment existed before that payment | no |
| [drop_idle_deletes_imported_features_within_the_window](drop_idle_deletes_imported_features_within_the_window.md) | `--drop-idle` deleted a node whose imported features were in the window | no |
| [early_batch_through_a_hub_without_times_is_refused](early_batch_through_a_hub_without_times_is_refused.md) | An early batch through a hub without times was refused as too large | no |
| [edge_with_known_at_and_a_wild_time_spoils_every_backup](edge_with_known_at_and_a_wild_time_spoils_every_backup.md) | One edge with a wild time spoiled every export | no |
| [edge_without_a_time_changes_the_past](edge_without_a_time_changes_the_past.md) | An edge that was written to a relation without times changed earlier batches | no |
| [export_read_with_pandas_can_no_longer_be_imported](export_read_with_pandas_can_no_longer_be_imported.md) | An export that pandas had read could no longer be imported | no |
| [export_that_was_edited_on_purpose_is_refused](export_that_was_edited_on_purpose_is_refused.md) | An export that was edited on purpose was refused as damaged | no |
| [feed_that_waits_out_an_outage_goes_idle](feed_that_waits_out_an_outage_goes_idle.md) | A feed that waited out an outage went idle | no |
| [feeds_that_share_an_epoch_create_a_node_after_its_edge](feeds_that_share_an_epoch_create_a_node_after_its_edge.md) | Two feeds in one epoch created a node after its own edge | no |
| [first_edge_deletes_the_rows_written_before_it](first_edge_deletes_the_rows_written_before_it.md) | A graph's first edge deleted the rows that were written before it | no |
| [full_disks_move_the_clock_past_a_waiting_feed](full_disks_move_the_clock_past_a_waiting_feed.md) | A full graph moved its clock past a waiting feed | no |
| [full_window_of_one_relation_never_frees_itself](full_window_of_one_relation_never_frees_itself.md) | A full graph never freed itself if only one relation had a window | no |
| [import_creates_a_node_before_its_late_edge_was_known](import_creates_a_node_before_its_late_edge_was_known.md) | An import created a node before its first edge was known | no |
| [import_of_features_hides_a_new_nodes_first_row](import_of_features_hides_a_new_nodes_first_row.md) | `import_features` hid a new node's first row until the next step | no |
| [inference_fails_on_a_loader_whose_transform_widens_x](inference_fails_on_a_loader_whose_transform_widens_x.md) | Inference failed on a loader whose transform widened `x` | no |
| [inference_on_a_live_graph_outlives_its_epoch](inference_on_a_live_graph_outlives_its_epoch.md) | Inference on a live graph failed after the retention time | no |
| [ingest_beside_feeds_depends_on_the_speed_of_its_input](ingest_beside_feeds_depends_on_the_speed_of_its_input.md) | Beside feeds, an ingest's graph depended on the speed of its input | no |
| [kept_iterator_changes_where_a_state_resumes](kept_iterator_changes_where_a_state_resumes.md) | A kept iterator changed where a state resumed | no |
| [label_written_beside_a_slow_feed_leaks_into_the_past](label_written_beside_a_slow_feed_leaks_into_the_past.md) | A label without a time appeared in the batch of its own payment | no |
| [labelled_edge_leaks_through_a_relation_without_times](labelled_edge_leaks_through_a_relation_without_times.md) | Every labelled pair had its own edge in its batch | no |
| [large_write_panics_when_its_node_is_created_meanwhile](large_write_panics_when_its_node_is_created_meanwhile.md) | A large write made its server panic if one of its nodes was created meanwhile | no |
| [left_out_rows_are_not_counted](left_out_rows_are_not_counted.md) | A row without a time was left out, and not counted | no |
| [link_loader_stops_when_any_node_goes_idle](link_loader_stops_when_any_node_goes_idle.md) | A link loader stopped when any node went idle | no |
| [loader_follows_later_changes_to_its_list_of_features](loader_follows_later_changes_to_its_list_of_features.md) | A loader followed later changes to its list of features | no |
| [loader_of_all_nodes_cannot_resume_after_a_new_node](loader_of_all_nodes_cannot_resume_after_a_new_node.md) | A loader of all nodes could not resume after any new node | no |
| [lone_loader_waits_for_ranks_that_wait_for_gpus](lone_loader_waits_for_ranks_that_wait_for_gpus.md) | A loader of one rank waited ten minutes for ranks that waited for their GPUs | no |
| [negatives_of_a_past_batch_change_as_the_window_moves](negatives_of_a_past_batch_change_as_the_window_moves.md) | The negatives of a past batch changed as the window moved | no |
| [new_device_changes_batches_of_the_past](new_device_changes_batches_of_the_past.md) | A new neighbor changed which old ones a past batch drew | no |
| [new_nodes_row_is_dated_back_to_the_slowest_feed](new_nodes_row_is_dated_back_to_the_slowest_feed.md) | A new node's row was dated back to the slowest feed | no |
| [num_edges_counts_expired_edges_of_sealed_lists](num_edges_counts_expired_edges_of_sealed_lists.md) | `num_edges` counted sealed edges that had left the window | no |
| [num_edges_lacks_an_acknowledged_write](num_edges_lacks_an_acknowledged_write.md) | `num_edges` lacked the caller's own write | no |
| [ranks_loader_that_is_first_used_late_fails_for_good](ranks_loader_that_is_first_used_late_fails_for_good.md) | A loader that the ranks first used after the retention time failed for good | no |
| [ranks_resumed_near_the_end_of_a_pass_are_refused](ranks_resumed_near_the_end_of_a_pass_are_refused.md) | Ranks that resumed near the end of a pass were refused in the next | no |
| [ranks_with_copies_of_one_graph_are_refused](ranks_with_copies_of_one_graph_are_refused.md) | The manual did not say that ranks on different copies of a graph are refused | no |
| [repeated_edges_get_each_others_attributes](repeated_edges_get_each_others_attributes.md) | Repeated edges got each other's attributes | no |
| [row_of_a_slower_feed_is_dropped_or_replaces_a_newer_one](row_of_a_slower_feed_is_dropped_or_replaces_a_newer_one.md) | A slower feed's row was dropped, or replaced a newer one | no |
| [sampler_made_in_a_worker_is_refused_or_misses_the_trainers_write](sampler_made_in_a_worker_is_refused_or_misses_the_trainers_write.md) | A sampler that a worker made was refused, or missed the trainer's writes | no |
| [sequence_dates_nodes_and_rows_too_early](sequence_dates_nodes_and_rows_too_early.md) | A sequence dated its records without times too early | no |
| [sequence_stores_another_first_row_than_its_records](sequence_stores_another_first_row_than_its_records.md) | A sequence stored another first row than its records did one by one | no |
| [slower_feed_replaces_a_backfilled_row](slower_feed_replaces_a_backfilled_row.md) | A slower feed that created a node sooner replaced its backfilled row | no |
| [superseded_row_is_not_counted](superseded_row_is_not_counted.md) | A row that its own sequence superseded was not counted | no |
| [two_groups_cannot_be_read_as_of_a_time_with_a_window](two_groups_cannot_be_read_as_of_a_time_with_a_window.md) | With a window, two groups could not be read as of a time | no |
| [copy_places_imported_features_by_the_newest_row_step](copy_places_imported_features_by_the_newest_row_step.md) | A copy placed a node's early rows by the newest row step | no |
| [crosstab_is_written_by_position](crosstab_is_written_by_position.md) | A crosstab was written by position | no |
| [ingest_backdates_a_row_to_an_edge_of_another_type](ingest_backdates_a_row_to_an_edge_of_another_type.md) | An ingest dated a new node's row by an edge of another type's node | no |
| [ingest_doubles_edges_with_ids_while_their_file_is_kept](ingest_doubles_edges_with_ids_while_their_file_is_kept.md) | An ingest doubled a part of a file that was still there | no |
| [ingest_of_json_stops_at_a_field_that_it_ignores](ingest_of_json_stops_at_a_field_that_it_ignores.md) | An ingest of JSON stopped at a field that it does not use | no |
| [ingest_skips_records_in_place_of_a_missing_file](ingest_skips_records_in_place_of_a_missing_file.md) | An ingest skipped one file's records in place of a missing file's | no |
| [ingest_writes_a_file_again_that_was_corrected_by_rename](ingest_writes_a_file_again_that_was_corrected_by_rename.md) | An ingest wrote a file again that was corrected and renamed into place | no |
| [ingest_writes_rows_again_after_a_run_without_them](ingest_writes_rows_again_after_a_run_without_them.md) | An ingest wrote old rows again after a run that did not see their file | no |
| [key_with_other_contents_is_acknowledged_and_dropped](key_with_other_contents_is_acknowledged_and_dropped.md) | A key with one more column was acknowledged, and nothing was stored | no |
| [new_client_misses_its_own_change_of_a_group_on_old_servers](new_client_misses_its_own_change_of_a_group_on_old_servers.md) | On servers of format 12, a client missed its own change of a group | no |
| [null_in_arrow_categories_becomes_another_account](null_in_arrow_categories_becomes_another_account.md) | A null among Arrow's categories became another account | no |
| [pool_worker_fills_a_replaced_group](pool_worker_fills_a_replaced_group.md) | A pool's worker filled a group that had been replaced | no |
| [records_round_an_int64_beside_a_float](records_round_an_int64_beside_a_float.md) | Records lost the low bits of an int64 beside a float | no |
| [reused_nonce_panics_a_handler](reused_nonce_panics_a_handler.md) | One nonce in two kinds of call made a handler panic | no |
| [table_is_not_matched_by_name_to_a_group_of_one_column](table_is_not_matched_by_name_to_a_group_of_one_column.md) | A table was not matched by name to a group of one column | no |
| [writer_of_frames_fails_for_good_once_its_group_has_another_width](writer_of_frames_fails_for_good_once_its_group_has_another_width.md) | A writer of frames failed for good once its group had another width | no |
| [pin_in_doubt_returns_after_its_unpin](pin_in_doubt_returns_after_its_unpin.md) | A pin that arrived late undid an acknowledged unpin | no |
| [graph_with_a_type_named_with_an_underscore_cannot_be_exported](graph_with_a_type_named_with_an_underscore_cannot_be_exported.md) | A type whose name began with a sign could not be exported | no |
| [importer_of_the_last_release_gets_the_proof_for_any_copy](importer_of_the_last_release_gets_the_proof_for_any_copy.md) | An earlier release's importer got the proof for any copy | no |
| [renewal_makes_a_declared_feed_late_that_was_idle_at_the_export](renewal_makes_a_declared_feed_late_that_was_idle_at_the_export.md) | A feed that was idle at the export was made late in the copy | no |
| [shorter_window_takes_a_pins_past_from_old_clients](shorter_window_takes_a_pins_past_from_old_clients.md) | A client of format 11 misread a graph whose window had changed | no |
| [swap_before_shoal_upgrade_loses_late_rows](swap_before_shoal_upgrade_loses_late_rows.md) | Before `shoal upgrade`, a swap had neither the old check of rows nor the new proof | no |
| [swap_passes_for_a_copy_that_has_since_deleted_data](swap_passes_for_a_copy_that_has_since_deleted_data.md) | A copy kept its proof after it had deleted data | no |
| [zone_that_nobody_can_call_keeps_the_lead](zone_that_nobody_can_call_keeps_the_lead.md) | Two members of a zone that nobody could call passed the lead to each other | no |
| [freeing_a_large_batch_outlasts_its_deadline](freeing_a_large_batch_outlasts_its_deadline.md) | A large read that ran out of time freed its memory before it raised | no |
| [loader_that_is_paused_in_the_queue_fails](loader_that_is_paused_in_the_queue_fails.md) | A loader that was paused while its batch waited for a turn failed at once | no |
| [adding_wide_groups_kills_every_server_for_good](adding_wide_groups_kills_every_server_for_good.md) | Adding five very wide groups got every server killed | no |
| [arrow_stream_for_two_tables_imports_no_edges](arrow_stream_for_two_tables_imports_no_edges.md) | An Arrow stream that served two relations left the second empty | no |
| [backup_copied_back_after_a_removal_keeps_later_writes](backup_copied_back_after_a_removal_keeps_later_writes.md) | A backup that was copied back after a removal kept later writes | no |
| [backup_on_a_noatime_disk_keeps_the_history](backup_on_a_noatime_disk_keeps_the_history.md) | A backup on a `noatime` disk kept the history | no |
| [backup_turns_integer_features_into_floats](backup_turns_integer_features_into_floats.md) | A backup turned integer features into floats | no |
| [backup_with_a_group_of_named_features_cannot_be_imported](backup_with_a_group_of_named_features_cannot_be_imported.md) | The backup of a graph with many named features could not be imported | no |
| [backup_with_no_string_id_cannot_be_imported](backup_with_no_string_id_cannot_be_imported.md) | The backup of a graph whose string ids had all gone could not be imported | no |
| [backup_with_row_versions_cannot_be_imported](backup_with_row_versions_cannot_be_imported.md) | A backup with many versions of rows could not be imported | no |
| [batch_with_another_group_gets_the_old_x_of_data](batch_with_another_group_gets_the_old_x_of_data.md) | A batch with another group got the old `x` of its `Data` | no |
| [call_from_a_signal_handler_panics](call_from_a_signal_handler_panics.md) | A call from a signal handler panicked | no |
| [check_blames_a_pin_for_a_node_that_came_later](check_blames_a_pin_for_a_node_that_came_later.md) | The checker blamed a pin for lacking a node that came later | no |
| [check_calls_a_slow_last_read_a_lost_write](check_calls_a_slow_last_read_a_lost_write.md) | The checker called a slow last read a lost write | no |
| [columns_with_a_comma_are_imported_as_zeros](columns_with_a_comma_are_imported_as_zeros.md) | Columns with a comma in their names were imported as zeros | no |
| [conversion_gives_up_damaged_logs_that_the_old_release_can_mend](conversion_gives_up_damaged_logs_that_the_old_release_can_mend.md) | The conversion gave up damaged logs that the old release could mend | no |
| [copy_drops_the_node_of_a_late_edge_and_reads_fail](copy_drops_the_node_of_a_late_edge_and_reads_fail.md) | A copy dropped the node of a late edge, and reads then failed | no |
| [copy_leaves_out_late_rows](copy_leaves_out_late_rows.md) | The copy of an export left out late rows that the original took | no |
| [counts_in_a_frame_without_names_are_stored_as_bits](counts_in_a_frame_without_names_are_stored_as_bits.md) | Counts in a frame without names were stored as bits | no |
| [crowd_evicts_working_clients_whose_reads_then_fail](crowd_evicts_working_clients_whose_reads_then_fail.md) | A crowd made servers close the connections of working clients | no |
| [damaged_backup_is_restored_with_other_values](damaged_backup_is_restored_with_other_values.md) | A damaged backup was restored with other values | no |
| [decimal_ids_are_refused](decimal_ids_are_refused.md) | Decimal ids were refused | no |
| [drain_counts_a_server_that_never_started](drain_counts_a_server_that_never_started.md) | A drain counted on a server that never started | no |
| [drain_puts_two_replicas_in_one_zone](drain_puts_two_replicas_in_one_zone.md) | A drain put two replicas in one zone | no |
| [drop_deletes_the_only_copy](drop_deletes_the_only_copy.md) | A drop deleted the only copy of a graph | no |
| [drop_in_doubt_deletes_the_group_that_replaced_it](drop_in_doubt_deletes_the_group_that_replaced_it.md) | A drop in doubt deleted the group that replaced it | no |
| [dropped_group_is_reported_as_not_dropped](dropped_group_is_reported_as_not_dropped.md) | A dropped group was reported as not dropped | no |
| [dtype_of_a_group_named_as_a_type_is_ignored](dtype_of_a_group_named_as_a_type_is_ignored.md) | The dtype of a group that was named as a type was ignored | no |
| [eight_written_groups_pile_up_files_without_end](eight_written_groups_pile_up_files_without_end.md) | With eight written groups, a replica's files piled up without end | no |
| [empty_group_evicts_the_rows_of_the_others](empty_group_evicts_the_rows_of_the_others.md) | An empty group pushed the other groups' rows out of memory | no |
| [example_consumer_cannot_catch_up](example_consumer_cannot_catch_up.md) | The example consumer could not catch up | no |
| [example_consumer_takes_or_dies_of_a_late_record_by_its_timing](example_consumer_takes_or_dies_of_a_late_record_by_its_timing.md) | The example consumer took a late record or died of it, by its timing | no |
| [example_stream_doubles_its_payments_after_an_hour](example_stream_doubles_its_payments_after_an_hour.md) | The example stream doubled its payments after an hour | no |
| [export_of_a_type_with_a_line_break_cannot_be_imported](export_of_a_type_with_a_line_break_cannot_be_imported.md) | The export of a type with a line break could not be imported | no |
| [export_prints_a_command_with_unquoted_paths](export_prints_a_command_with_unquoted_paths.md) | An export printed a command with unquoted paths | no |
| [clock_passes_a_feed_that_begins_with_rows_without_times](clock_passes_a_feed_that_begins_with_rows_without_times.md) | A feed that begins with rows without times goes idle | no |
| [new_node_with_an_undated_row_outlives_the_window_if_feeds_are_declared](new_node_with_an_undated_row_outlives_the_window_if_feeds_are_declared.md) | With feeds, a new node with an undated row outlives the window | no |
| [committed_write_is_not_acknowledged_again_while_a_partition_is_down](committed_write_is_not_acknowledged_again_while_a_partition_is_down.md) | A committed write is not acknowledged again while a partition is down | no |
| [key_sent_again_forgets_its_superseded_rows](key_sent_again_forgets_its_superseded_rows.md) | A key that is sent again can forget its superseded rows | no |
| [failed_import_of_features_keeps_idle_nodes_alive](failed_import_of_features_keeps_idle_nodes_alive.md) | A failed `import_features` keeps idle nodes alive (the rest is now the rule) | no |
| [idle_node_keeps_or_loses_its_row_by_the_speed_of_feeds](idle_node_keeps_or_loses_its_row_by_the_speed_of_feeds.md) | The speed of feeds decides whether an idle node is dropped | no |
| [renewal_does_not_free_the_room_of_rule_changes](renewal_does_not_free_the_room_of_rule_changes.md) | With hundreds of windowed relations, the rules cannot be changed 1,000 times | no |
| [label_written_during_a_backlog_leaks_into_its_own_payment](label_written_during_a_backlog_leaks_into_its_own_payment.md) | A label that was written during a backlog leaked into its own payment | no |
| [sequence_kept_a_node_that_went_idle_before_its_last_undated_record](sequence_kept_a_node_that_went_idle_before_its_last_undated_record.md) | A sequence kept a node that went idle before its last record | no |
| [write_that_had_to_wait_could_be_committed_after_its_refusal](write_that_had_to_wait_could_be_committed_after_its_refusal.md) | A write that had to wait could be committed after its refusal | no |
| [failed_import_of_features_keeps_its_memory_unseen](failed_import_of_features_keeps_its_memory_unseen.md) | A writer's failed import of features kept its memory, unseen | no |
| [feature_name_is_split_at_its_comma](feature_name_is_split_at_its_comma.md) | A feature's name was split at its comma | no |
| [feature_store_follows_a_group_with_other_columns](feature_store_follows_a_group_with_other_columns.md) | The feature store followed a group with other columns | no |
| [feature_store_gives_its_own_lag_for_a_group](feature_store_gives_its_own_lag_for_a_group.md) | The feature store gave its own lag for a group called `lag` | no |
| [feature_store_mixes_epochs_in_one_call](feature_store_mixes_epochs_in_one_call.md) | The feature store mixed epochs in one call | no |
| [files_of_failed_spark_tasks_are_read](files_of_failed_spark_tasks_are_read.md) | The files of a Spark stream's failed tasks were read | no |
| [finished_import_fails_again_once_a_group_was_added](finished_import_fails_again_once_a_group_was_added.md) | A finished import failed when it was run again after a change of schema | no |
| [finished_import_fails_again_once_servers_were_added](finished_import_fails_again_once_servers_were_added.md) | A finished import failed when it was run again on a larger cluster | no |
| [first_writes_to_a_long_history_kill_servers](first_writes_to_a_long_history_kill_servers.md) | The first writes to a long history could get servers killed | no |
| [four_written_groups_are_never_sealed](four_written_groups_are_never_sealed.md) | With four written groups, no step was sealed | no |
| [frame_in_capitals_swaps_its_columns](frame_in_capitals_swaps_its_columns.md) | A written frame in capitals swapped its columns | no |
| [frame_in_seconds_sets_the_unit_of_other_relations](frame_in_seconds_sets_the_unit_of_other_relations.md) | A frame in seconds set the unit of other relations | no |
| [frame_sent_again_after_its_group_changed_is_refused](frame_sent_again_after_its_group_changed_is_refused.md) | A frame that was sent again after its group changed was refused | no |
| [group_added_to_a_second_type_breaks_old_pins](group_added_to_a_second_type_breaks_old_pins.md) | Adding `x` to a second type broke old pins | no |
| [group_cannot_be_added_again_after_many_replacements](group_cannot_be_added_again_after_many_replacements.md) | A group could not be added again after about 200 replacements | no |
| [grpc_writer_cannot_read_the_refusal_of_an_unknown_relation](grpc_writer_cannot_read_the_refusal_of_an_unknown_relation.md) | A gRPC writer could not read a long refusal | no |
| [import_changes_float32_values_in_an_integer_group](import_changes_float32_values_in_an_integer_group.md) | An import changed float32 values in a group of integers | no |
| [import_of_features_takes_the_pandas_index_for_a_feature](import_of_features_takes_the_pandas_index_for_a_feature.md) | A star took pandas' index for a feature | no |
| [inference_after_a_resume_gives_only_the_last_nodes](inference_after_a_resume_gives_only_the_last_nodes.md) | `inference` after a resume gave only the last nodes | no |
| [inference_ignores_the_loaders_dtype](inference_ignores_the_loaders_dtype.md) | `inference` ignored the loader's `dtype` | no |
| [inference_on_a_pin_does_not_repeat](inference_on_a_pin_does_not_repeat.md) | `inference` on a pin did not repeat | no |
| [inference_uses_rows_that_were_replaced](inference_uses_rows_that_were_replaced.md) | `inference` used rows that had been replaced | no |
| [inference_with_a_transform_fails_after_a_write](inference_with_a_transform_fails_after_a_write.md) | `inference` with a transform failed after a write | no |
| [ingest_dates_a_days_rows_before_its_payments](ingest_dates_a_days_rows_before_its_payments.md) | An ingest dated a day's rows before that day's payments | no |
| [ingest_doubles_edges_after_finished_files_are_compacted](ingest_doubles_edges_after_finished_files_are_compacted.md) | An ingest doubled edges after finished files were compacted | no |
| [ingest_ignores_the_column_that_features_names](ingest_ignores_the_column_that_features_names.md) | An ingest ignored the column that `--features` named | no |
| [ingest_is_stuck_when_a_bad_record_is_corrected_after_a_deletion](ingest_is_stuck_when_a_bad_record_is_corrected_after_a_deletion.md) | An ingest was stuck when a bad record was corrected after a deletion | no |
| [ingest_is_stuck_when_a_deleted_files_name_is_used_again](ingest_is_stuck_when_a_deleted_files_name_is_used_again.md) | An ingest was stuck when a deleted file's name was used again | no |
| [ingest_is_stuck_when_a_new_file_begins_like_a_deleted_one](ingest_is_stuck_when_a_new_file_begins_like_a_deleted_one.md) | An ingest was stuck when a new file began like a deleted one | no |
| [ingest_of_group_x_reads_another_groups_column](ingest_of_group_x_reads_another_groups_column.md) | An ingest of the group `x` read another group's column | no |
| [ingest_of_json_ignores_known_at](ingest_of_json_ignores_known_at.md) | An ingest of JSON ignored `known_at` | no |
| [ingest_of_json_stores_x_in_another_group](ingest_of_json_stores_x_in_another_group.md) | An ingest of JSON stored `x` in another group | no |
| [ingest_of_one_days_folder_backdates_its_rows](ingest_of_one_days_folder_backdates_its_rows.md) | An ingest of one day's folder backdated its rows | no |
| [ingest_of_one_table_of_an_export_swaps_its_columns](ingest_of_one_table_of_an_export_swaps_its_columns.md) | An ingest of one table of a typed export swapped its columns | no |
| [ingest_puts_old_rows_back_after_its_folder_was_away](ingest_puts_old_rows_back_after_its_folder_was_away.md) | An ingest put old rows back after its folder was away | no |
| [ingest_stops_when_a_folder_is_emptied](ingest_stops_when_a_folder_is_emptied.md) | An ingest stopped when a folder was emptied | no |
| [ingest_stores_other_first_rows_than_an_import](ingest_stores_other_first_rows_than_an_import.md) | An ingest stored other first rows than an import | no |
| [ingest_takes_a_changed_file_for_the_one_it_has_read](ingest_takes_a_changed_file_for_the_one_it_has_read.md) | An ingest took a changed file for the one that it had read | no |
| [leader_that_nobody_can_call_stops_every_write](leader_that_nobody_can_call_stops_every_write.md) | A leader that nobody could call stopped every write | no |
| [lightning_cannot_resume_with_a_distributed_sampler](lightning_cannot_resume_with_a_distributed_sampler.md) | Lightning could not resume with a `DistributedSampler` | no |
| [lightning_resumed_after_max_steps_skips_and_repeats_seeds](lightning_resumed_after_max_steps_skips_and_repeats_seeds.md) | Lightning skipped and repeated seeds when it resumed after `max_steps` | no |
| [lightning_with_two_loaders_cannot_save_on_two_ranks](lightning_with_two_loaders_cannot_save_on_two_ranks.md) | Lightning with two loaders could not save on two ranks | no |
| [lightning_with_two_loaders_drops_the_rest_of_a_resumed_pass](lightning_with_two_loaders_drops_the_rest_of_a_resumed_pass.md) | Lightning with two loaders dropped the rest of a resumed pass | no |
| [link_loader_changes_the_batch_attribute_of_data](link_loader_changes_the_batch_attribute_of_data.md) | The link loader changed the attribute `batch` of a `Data` | no |
| [list_of_feeds_in_doubt_replaces_a_later_one](list_of_feeds_in_doubt_replaces_a_later_one.md) | A list of feeds in doubt replaced a later one | no |
| [loader_resumes_the_state_of_other_pairs_or_times](loader_resumes_the_state_of_other_pairs_or_times.md) | A loader resumed the state of other pairs or times | no |
| [lone_server_waits_after_a_cut_log](lone_server_waits_after_a_cut_log.md) | A lone server whose log lost its end can wait for `shoal restore` | no |
| [lone_server_whose_log_lost_a_write_never_starts](lone_server_whose_log_lost_a_write_never_starts.md) | A lone server whose log lost a write never started | no |
| [longer_window_for_one_relation_is_ignored](longer_window_for_one_relation_is_ignored.md) | A longer window for one relation was ignored | no |
| [lost_end_of_a_lone_log_is_silent](lost_end_of_a_lone_log_is_silent.md) | A lone server lost the end of its log in silence | no |
| [mistyped_clock_expires_a_whole_relation_without_force](mistyped_clock_expires_a_whole_relation_without_force.md) | A mistyped clock expired a whole relation without `--force` | no |
| [name_of_a_group_rewrites_the_operators_status](name_of_a_group_rewrites_the_operators_status.md) | A group's name could rewrite the operator's status | no |
| [new_window_changes_a_loader_on_a_pin](new_window_changes_a_loader_on_a_pin.md) | A new window changed a loader's run on a pin | no |
| [node_times_put_relations_into_time_dict](node_times_put_relations_into_time_dict.md) | Times on nodes put relations into `time_dict` | no |
| [node_type_called_history_breaks_every_batch](node_type_called_history_breaks_every_batch.md) | A node type called `history` broke every batch | no |
| [old_backup_copied_back_after_an_upgrade_never_starts](old_backup_copied_back_after_an_upgrade_never_starts.md) | An old backup that was copied over upgraded folders never started | no |
| [old_connection_gives_the_width_and_type_of_a_dropped_group](old_connection_gives_the_width_and_type_of_a_dropped_group.md) | An old connection gave the width and type of a dropped group | no |
| [old_connection_leaves_out_a_group](old_connection_leaves_out_a_group.md) | An old connection left out a group | no |
| [one_damaged_log_stops_the_upgraded_cluster](one_damaged_log_stops_the_upgraded_cluster.md) | One damaged log stopped the whole upgraded cluster | no |
| [one_quick_disk_gets_writes_refused_with_four_groups](one_quick_disk_gets_writes_refused_with_four_groups.md) | With four written groups, one quick disk got writes refused | no |
| [one_ranks_own_loader_gives_every_rank_all_seeds](one_ranks_own_loader_gives_every_rank_all_seeds.md) | One rank's own loader gave every rank all the seeds | no |
| [period_column_becomes_bare_ordinals](period_column_becomes_bare_ordinals.md) | A column of periods became bare ordinals | no |
| [purge_gave_a_reused_slot_its_earlier_rows](purge_gave_a_reused_slot_its_earlier_rows.md) | After a purge and a restart, a new node had the sealed rows of a dropped one | no |
| [pyg_loader_fails_after_a_long_pause](pyg_loader_fails_after_a_long_pause.md) | PyG's loader failed after a long pause | no |
| [pyg_workers_miss_a_write_of_their_parent](pyg_workers_miss_a_write_of_their_parent.md) | PyG's workers missed a write of their parent | no |
| [rank_that_starts_half_a_minute_late_repeats_seeds](rank_that_starts_half_a_minute_late_repeats_seeds.md) | A rank that started half a minute late repeated seeds | no |
| [ranks_train_on_different_graphs_after_a_swap](ranks_train_on_different_graphs_after_a_swap.md) | Ranks trained on different graphs after a swap | no |
| [ranks_with_all_nodes_of_different_types_get_half](ranks_with_all_nodes_of_different_types_get_half.md) | Ranks with all nodes of different types each got half | no |
| [read_that_waits_for_a_majority_lacks_an_earlier_write](read_that_waits_for_a_majority_lacks_an_earlier_write.md) | A read that waited for a majority lacked an earlier write | no |
| [rebuild_waits_for_ever_on_a_server_that_cannot_call_out](rebuild_waits_for_ever_on_a_server_that_cannot_call_out.md) | A rebuild waited for ever on a server that could not call out | no |
| [renewal_dates_labels_before_their_payments](renewal_dates_labels_before_their_payments.md) | A renewal dated labels before their payments | no |
| [renewal_loses_the_files_that_a_feed_has_deleted](renewal_loses_the_files_that_a_feed_has_deleted.md) | A renewal lost the files that a feed had deleted | no |
| [renewed_graph_drops_active_nodes_as_idle](renewed_graph_drops_active_nodes_as_idle.md) | A renewed graph dropped active nodes as idle | no |
| [repeated_header_with_a_byte_order_mark_becomes_an_edge](repeated_header_with_a_byte_order_mark_becomes_an_edge.md) | A repeated header with a byte order mark became an edge | no |
| [replica_is_copied_for_ever_after_a_group_is_added](replica_is_copied_for_ever_after_a_group_is_added.md) | After a group was added, a restarted replica was copied again and again | no |
| [replicas_cannot_mend_each_other_after_a_group_is_added](replicas_cannot_mend_each_other_after_a_group_is_added.md) | After a group was added, replicas could not mend each other | no |
| [restarted_server_stays_behind_with_four_groups](restarted_server_stays_behind_with_four_groups.md) | With four written groups, a restarted server stayed behind | no |
| [row_of_totals_becomes_a_node](row_of_totals_becomes_a_node.md) | A last row `Total` became a node | no |
| [running_writer_fills_a_replaced_group](running_writer_fills_a_replaced_group.md) | A running writer filled a replaced group with the old columns | no |
| [several_groups_make_replicas_save_without_rest](several_groups_make_replicas_save_without_rest.md) | With several written groups, replicas saved as fast as their disks allowed | no |
| [shorter_window_uses_up_every_servers_descriptors](shorter_window_uses_up_every_servers_descriptors.md) | A shorter window used up every server's file descriptors | no |
| [small_write_to_added_groups_kills_every_server_for_good](small_write_to_added_groups_kills_every_server_for_good.md) | One small write to added groups got every server killed | no |
| [spark_csv_with_a_quote_is_refused](spark_csv_with_a_quote_is_refused.md) | Spark's CSV was refused if a field had a quote | no |
| [status_gives_up_before_it_reaches_a_live_server](status_gives_up_before_it_reaches_a_live_server.md) | `shoal status` gave up before it reached a live server | no |
| [string_ids_merge_beside_a_table_of_integers](string_ids_merge_beside_a_table_of_integers.md) | String ids merged beside a table of integers | no |
| [swap_and_drop_pass_for_a_copy_without_times_and_amounts](swap_and_drop_pass_for_a_copy_without_times_and_amounts.md) | A swap and a drop passed for a copy without times and amounts | no |
| [swap_believes_a_greater_count](swap_believes_a_greater_count.md) | A swap believed a greater count of records | no |
| [swap_believes_an_import_that_left_out_edges](swap_believes_an_import_that_left_out_edges.md) | A swap believed an import that left out edges | no |
| [swap_passes_for_a_linked_export_that_lacks_a_file](swap_passes_for_a_linked_export_that_lacks_a_file.md) | A swap passed for a linked export that lacked a file | no |
| [swap_takes_the_clock_back](swap_takes_the_clock_back.md) | A swap took the clock back | no |
| [swap_with_the_names_reversed_loses_a_row](swap_with_the_names_reversed_loses_a_row.md) | A swap with the names reversed lost a row | no |
| [table_with_256_named_features_cannot_be_imported](table_with_256_named_features_cannot_be_imported.md) | A table with 256 named features could not be imported | no |
| [timed_hub_outgrows_importers_memory](timed_hub_outgrows_importers_memory.md) | A hub with times outgrew the importer's memory | no |
| [timed_nodes_outgrow_importers_memory](timed_nodes_outgrow_importers_memory.md) | Nodes with times outgrew the importer's memory | no |
| [triplet_negatives_cannot_be_viewed](triplet_negatives_cannot_be_viewed.md) | Triplet negatives could not be viewed | no |
| [two_stray_quotes_swallow_the_rows_between_them](two_stray_quotes_swallow_the_rows_between_them.md) | Two stray quotes swallowed the rows between them | no |
| [uint16_counts_become_other_numbers_in_a_float32_graph](uint16_counts_become_other_numbers_in_a_float32_graph.md) | Counts in uint16 became other numbers in a float32 graph | no |
| [unpin_in_doubt_removes_a_pin_that_was_set_again](unpin_in_doubt_removes_a_pin_that_was_set_again.md) | An unpin in doubt removed a pin that was set again | no |
| [unpin_in_doubt_removes_the_next_pin](unpin_in_doubt_removes_the_next_pin.md) | An unpin in doubt removed the next pin of that name | no |
| [unused_loader_follows_a_group_with_other_columns](unused_loader_follows_a_group_with_other_columns.md) | An unused loader followed a group with other columns | no |
| [window_change_in_doubt_undoes_a_later_one](window_change_in_doubt_undoes_a_later_one.md) | A change of the window in doubt undid a later one | no |
| [writers_that_declare_the_same_feeds_at_once_fail](writers_that_declare_the_same_feeds_at_once_fail.md) | Writers that declared the same feeds at once failed | no |
| [writes_fail_when_the_first_five_gateways_share_the_lost_zone](writes_fail_when_the_first_five_gateways_share_the_lost_zone.md) | Writes failed when the first five gateways were in the lost zone | no |
| [writes_to_many_groups_leave_every_replica_unreadable](writes_to_many_groups_leave_every_replica_unreadable.md) | Every replica wrote a manifest that it could not read | no |
| [written_table_swaps_its_columns](written_table_swaps_its_columns.md) | A written Arrow table swapped its columns | no |
| [acknowledged_write_outgrows_memory](acknowledged_write_outgrows_memory.md) | Replicas acknowledged a write that they could not apply | yes |
| [frame_written_as_bits](frame_written_as_bits.md) | A frame of small integers was written as bits | no |
| [device_cache_outgrows_its_size](device_cache_outgrows_its_size.md) | A device's cache outgrew its size | no |
| [step_change_alters_old_epoch](step_change_alters_old_epoch.md) | A new row step changed what a pinned epoch answered | no |
| [acknowledged_write_outgrows_the_disk](acknowledged_write_outgrows_the_disk.md) | Replicas acknowledged a write that they could not save | yes |
| [advice_for_a_distributed_sampler_loses_half](advice_for_a_distributed_sampler_loses_half.md) | A `DistributedSampler`'s share was split again | no |
| [alias_becomes_a_phantom_server](alias_becomes_a_phantom_server.md) | Another name for a server became a second server | yes |
| [all_null_ids_are_dropped](all_null_ids_are_dropped.md) | Rows whose ids were all null were dropped | yes |
| [audit_blames_a_write_for_a_later_owner](audit_blames_a_write_for_a_later_owner.md) | The audit blamed a write for where its node lay later | yes |
| [audit_raises_false_alarms_after_images](audit_raises_false_alarms_after_images.md) | The audit called right answers wrong after disk images went back | yes |
| [backfill_overwrites_current_row](../superseded-rows.md) | A backfill replaced a node's current features | no |
| [backup_copied_in_place_keeps_the_history](backup_copied_in_place_keeps_the_history.md) | A backup that was copied into the folders kept the history | yes |
| [backup_from_before_an_upgrade_keeps_the_history](backup_from_before_an_upgrade_keeps_the_history.md) | A backup from before an upgrade kept the history when it was synced into the folders | yes |
| [backup_of_one_server_gives_a_false_other_history](backup_of_one_server_gives_a_false_other_history.md) | A read that could have waited was told that its history was gone | yes |
| [balanced_ranks_disagree_after_an_error](balanced_ranks_disagree_after_an_error.md) | Balanced ranks disagreed after an error | yes |
| [batch_fails_on_a_slow_disk_while_memory_is_short](batch_fails_on_a_slow_disk_while_memory_is_short.md) | A large batch starved beside smaller readers when rows came from a slow disk | yes |
| [batch_forgets_its_class_and_type_names](batch_forgets_its_class_and_type_names.md) | A batch lost the class of its `Data`, and the names of its types | no |
| [both_directions_double_every_edge](../input-forms.md) | An input with both directions doubled every edge | no |
| [burst_of_writes_kills_servers](burst_of_writes_kills_servers.md) | A burst of ordinary writes killed small servers | yes |
| [catalog_log_outgrows_memory](catalog_log_outgrows_memory.md) | The catalog's log filled a server's memory, and kept it from starting | yes |
| [catching_up_doubles_memory](catching_up_doubles_memory.md) | A server that caught up by copying held its replica twice | yes |
| [checkpoint_keeps_activity_of_lost_epochs](checkpoint_keeps_activity_of_lost_epochs.md) | A checkpoint held activity of later epochs | yes |
| [checkpoints_use_up_descriptors](checkpoints_use_up_descriptors.md) | Checkpoints of many partitions used up a server's file descriptors | yes |
| [clock_fails_on_a_slow_link](clock_fails_on_a_slow_link.md) | `graph.clock` failed on a slow link | yes |
| [clock_move_back_silent](../wrong-times.md) | Moving the clock back seemed to succeed | no |
| [concurrent_writes_kill_every_server](concurrent_writes_kill_every_server.md) | A parallel backfill killed every server | yes |
| [connect_after_swap_gets_the_old_graph](connect_after_swap_gets_the_old_graph.md) | A client that connected after a swap got the old graph | yes |
| [copy_forgets_rows_ahead](copy_forgets_rows_ahead.md) | The copy of an export refused a feed of rows that was ahead of the clock | no |
| [csv_ids_with_a_point_split_nodes](../input-forms.md) | One id written as `2.0` made strings of all ids | no |
| [csv_value_loses_a_byte_order_mark](csv_value_loses_a_byte_order_mark.md) | A value of a CSV file could lose a leading byte order mark | yes |
| [cut_off_image_answers_new_clients_stale](cut_off_image_answers_new_clients_stale.md) | An image that is cut off from the other servers gives new clients old data with a false lag | no |
| [damaged_checkpoints_lose_writes_that_are_still_stored](damaged_checkpoints_lose_writes_that_are_still_stored.md) | Damage to the latest checkpoints lost a partition whose writes were all still stored | yes |
| [damaged_lineage_sets_replicas_aside](damaged_lineage_sets_replicas_aside.md) | A damaged record of the lineage set every replica aside | yes |
| [damaged_logs_are_not_pieced_together](damaged_logs_are_not_pieced_together.md) | Damage in every member's log stops the cluster, although each entry is intact elsewhere | yes |
| [dead_idle_connections_fail_reads](dead_idle_connections_fail_reads.md) | Calls failed after a firewall had forgotten idle connections | yes |
| [dead_partition_starves_other_writes](dead_partition_starves_other_writes.md) | Writes to a dead partition shut out those to healthy ones | yes |
| [degraded_while_a_move_stops_writes](degraded_while_a_move_stops_writes.md) | A move to a dead server stopped writes, and the status said that they worked | yes |
| [degraded_while_the_catalogs_disks_hang](degraded_while_the_catalogs_disks_hang.md) | The status said that all writes work while the catalog's disks hung | yes |
| [degree_and_ids_hide_their_lag](degree_and_ids_hide_their_lag.md) | `degree`, `owner` and `ids` hid their lag | yes |
| [degree_is_stale_without_a_lag](degree_is_stale_without_a_lag.md) | `degree`, `clock` and `ids` were stale in silence | yes |
| [delta_table_imports_deleted_rows](../input-forms.md) | The deleted rows of a Delta table were imported | no |
| [directed_export_is_imported_undirected](directed_export_is_imported_undirected.md) | The export of a directed graph was imported as an undirected one, in silence | yes |
| [disk_fails_only_under_graphs](disk_fails_only_under_graphs.md) | An idle server was healthy although its graphs' disk took no writes | yes |
| [disk_of_dropped_nodes_is_sometimes_slow_to_come_back](disk_of_dropped_nodes_is_sometimes_slow_to_come_back.md) | The disk of dropped nodes with string ids sometimes did not come back within a minute | yes |
| [down_of_a_copy_stops_the_original](down_of_a_copy_stops_the_original.md) | `shoal down` of a copied folder stopped the original cluster | yes |
| [drop_after_two_renewals_loses_a_write](drop_after_two_renewals_loses_a_write.md) | After two renewals, the first graph was dropped with a write that no other had | yes |
| [drop_ignores_pins](../swaps.md) | A drop deleted pinned epochs | no |
| [drop_of_an_abandoned_copy_loses_a_write](drop_of_an_abandoned_copy_loses_a_write.md) | The drop of a copy that had been in service for a while lost a write | yes |
| [dropped_pinned_batch_deadlocks](dropped_pinned_batch_deadlocks.md) | Dropping a pinned batch could deadlock | no |
| [durations_lose_their_unit](durations_lose_their_unit.md) | Times that were durations lost their unit | yes |
| [edge_attributes_of_other_edges](edge_attributes_of_other_edges.md) | A `Data` whose edges had been sorted gave each edge the attributes of another | yes |
| [edge_attributes_without_edge_index](edge_attributes_without_edge_index.md) | A `Data` that was sorted and lost its `edge_index` gave each edge the attributes of another | yes |
| [edge_before_first_row](edge_before_first_row.md) | An edge to a node whose first row is ahead of the clock showed that row too early | no |
| [edges_of_an_export_are_refused_after_its_nodes](edges_of_an_export_are_refused_after_its_nodes.md) | An export's edges were refused with `--create-missing`, even after its nodes | yes |
| [edited_export_in_an_older_empty_graph_is_not_guarded](edited_export_in_an_older_empty_graph_is_not_guarded.md) | An edited export was not guarded in an empty graph that was older than the export | yes |
| [empty_import_takes_a_full_graph_for_its_own](empty_import_takes_a_full_graph_for_its_own.md) | An empty import took the graph of another export for its own | yes |
| [epoch_gets_a_second_content](epoch_gets_a_second_content.md) | A saved epoch got a second content after all disks went back to images | yes |
| [example_scorer_fails_on_new_account](example_scorer_fails_on_new_account.md) | The example's scorer failed on an account's first payment | no |
| [expired_rows_are_never_reclaimed](expired_rows_are_never_reclaimed.md) | Freeing expired rows needed room for all the live ones | yes |
| [expired_versions_keep_memory_full](expired_versions_keep_memory_full.md) | The index of versions kept the memory of its peak | yes |
| [expiring_row_versions_kills_every_replica](expiring_row_versions_kills_every_replica.md) | Expiring one version of every row built a second index, and all three replicas were killed | yes |
| [export_forgets_the_clock](export_forgets_the_clock.md) | An export forgot the clock | yes |
| [export_ingested_table_by_table_loses_its_bookmarks](export_ingested_table_by_table_loses_its_bookmarks.md) | An export whose tables were ingested by two commands lost its bookmarks | yes |
| [export_overwrites_a_description](export_overwrites_a_description.md) | An export overwrote an earlier `export.json` | yes |
| [export_to_s3_writes_local_folder](../input-forms.md) | An export to `s3://` went to a local folder | no |
| [export_with_early_rows_is_refused](export_with_early_rows_is_refused.md) | An export with a row that was older than its node could not be imported | no |
| [export_without_nodes_loses_its_clock](export_without_nodes_loses_its_clock.md) | The export of a graph without nodes was imported without its clock | yes |
| [upgrade_fills_disks](upgrade_fills_disks.md) | Sealing the lists after `shoal upgrade` filled the disks, and stopped all writes | no |
| [import_across_upgrade](import_across_upgrade.md) | An import that was killed before `shoal upgrade` could not go on after it | no |
| [failed_batch_is_skipped](failed_batch_is_skipped.md) | A batch whose transform failed was skipped | yes |
| [failed_import_drops_another_group](failed_import_drops_another_group.md) | A failed import of features dropped the group of its retry | no |
| [failed_restore_happens_later](failed_restore_happens_later.md) | A restore that had failed was carried out later | yes |
| [failed_stat_empties_the_only_copy](failed_stat_empties_the_only_copy.md) | A repair emptied a replica's file through its own hard link | yes |
| [feature_store_reads_another_graphs_epoch](feature_store_reads_another_graphs_epoch.md) | PyG's `FeatureStore` read its graph at the number of another graph's epoch | yes |
| [feed_beside_an_export_passes_for_it](feed_beside_an_export_passes_for_it.md) | A feed whose files lay beside an export passed for that export | yes |
| [feed_overtakes_imported_bookmarks](feed_overtakes_imported_bookmarks.md) | A running feed overtook the bookmarks of an import, and wrote its input twice | yes |
| [file_names_collide_and_jam_ingest](file_names_collide_and_jam_ingest.md) | Two file names with the same short hash jammed an ingest | yes |
| [file_replaced_during_ingest_invents_an_edge](file_replaced_during_ingest_invents_an_edge.md) | A file that was replaced during an ingest gave an edge that was in neither version | yes |
| [first_file_narrows_all_features](first_file_narrows_all_features.md) | The first file alone chose the type of the features | yes |
| [flipped_bit_hides_later_parts](flipped_bit_hides_later_parts.md) | One damaged record hid every later part in its file | yes |
| [flipped_bit_is_never_repaired](flipped_bit_is_never_repaired.md) | One flipped bit was never repaired on a disk that was half full | yes |
| [flipped_bits_erase_the_catalog](flipped_bits_erase_the_catalog.md) | Members overwrote their damaged logs of the catalog | yes |
| [flipped_last_frame_loses_a_write_in_silence](flipped_last_frame_loses_a_write_in_silence.md) | A damaged last write of the catalog's log passed for a torn one | yes |
| [flipped_list_in_memory_is_served_for_ever](flipped_list_in_memory_is_served_for_ever.md) | A bit that flipped in a neighbor list was saved under a good checksum | yes |
| [flipped_node_in_memory_is_saved](flipped_node_in_memory_is_saved.md) | A bit that flipped in a table of nodes was saved under a good checksum | yes |
| [fork_during_first_read_hangs](fork_during_first_read_hangs.md) | A child that was forked during its parent's first call hung | yes |
| [founder_is_left_behind_in_an_empty_cluster](founder_is_left_behind_in_an_empty_cluster.md) | A founder is left behind in a cluster that was founded by mistake | yes |
| [four_servers_in_three_zones_stop](four_servers_in_three_zones_stop.md) | The catalog did not survive the largest of three zones | yes |
| [frames_are_refused_as_not_frames](../input-forms.md) | A frame was refused for a column that is never read | no |
| [frozen_reader_fills_a_servers_memory](frozen_reader_fills_a_servers_memory.md) | A frozen trainer filled a server's memory | yes |
| [frozen_sender_holds_up_large_writes](frozen_sender_holds_up_large_writes.md) | A frozen sender stopped the large writes of the whole cluster | yes |
| [full_window_ignores_an_ingest_of_new_strings](full_window_ignores_an_ingest_of_new_strings.md) | A full window did not follow an ingest of new string ids over a gap | yes |
| [full_window_never_frees_itself](full_window_never_frees_itself.md) | A full graph with a window stayed full for ever | yes |
| [future_row_at_import_makes_edges_late](../wrong-times.md) | An imported row with a later date made new edges late | no |
| [future_write_poisons_clock](../wrong-times.md) | One payment that was dated six days ahead made all others late | no |
| [going_back_two_renewals_drops_writes](going_back_two_renewals_drops_writes.md) | Going back to the graph of two renewals ago lost writes | yes |
| [greatest_index_in_a_snapshot_stops_a_member](greatest_index_in_a_snapshot_stops_a_member.md) | A snapshot that ended at the greatest index made a starting member panic | yes |
| [greetings_keep_the_catalog_down](greetings_keep_the_catalog_down.md) | Greetings kept a large cluster from electing a leader | yes |
| [hanging_save_holds_up_other_replicas](hanging_save_holds_up_other_replicas.md) | One small save that hung held up those of other replicas | no |
| [header_only_csv_fails_an_import](header_only_csv_fails_an_import.md) | A file with only a header failed an import | yes |
| [headerless_csv_loses_its_first_edge](../input-forms.md) | A CSV file without a header lost its first edge | no |
| [healthy_while_images_have_forgotten_servers](healthy_while_images_have_forgotten_servers.md) | The status was healthy while half of the members waited with later writes | yes |
| [healthy_while_large_writes_are_refused](healthy_while_large_writes_are_refused.md) | The status was healthy while large writes were refused for lack of memory | yes |
| [healthy_while_large_writes_find_no_disk](healthy_while_large_writes_find_no_disk.md) | The status was healthy while large writes were refused for lack of disk | yes |
| [healthy_while_reads_are_stale](healthy_while_reads_are_stale.md) | The status was healthy while a server's reads were stale | yes |
| [healthy_while_slow_syncs_fail_every_write](healthy_while_slow_syncs_fail_every_write.md) | The status was healthy while slow syncs failed every write | yes |
| [healthy_with_a_single_replica](healthy_with_a_single_replica.md) | The status was healthy while partitions had one replica | yes |
| [heartbeat_stops_for_good](heartbeat_stops_for_good.md) | A rank's signs of life stopped for good | yes |
| [hidden_file_is_imported](hidden_file_is_imported.md) | A hidden file was imported | yes |
| [hints_are_dropped_when_the_leader_loses_links](hints_are_dropped_when_the_leader_loses_links.md) | Hints were dropped while the catalog's leader could not reach a partition's servers | yes |
| [hints_are_dropped_with_a_short_timeout](hints_are_dropped_with_a_short_timeout.md) | Hints were dropped for good when a look-up was slow | yes |
| [history_saved_as_text_gets_a_second_content](history_saved_as_text_gets_a_second_content.md) | A history that was saved as text does not protect an epoch from disk images | no |
| [holders_without_a_seat_follow_a_restore](holders_without_a_seat_follow_a_restore.md) | Servers without a seat followed a restore, and deleted the only parts of a later write | yes |
| [hub_is_unreadable_while_memory_is_full](hub_is_unreadable_while_memory_is_full.md) | Every neighbor of a very large hub could not be read while memory was full | yes |
| [hub_with_attributes_cannot_be_exported](hub_with_attributes_cannot_be_exported.md) | A hub with wide attributes could not be exported | yes |
| [huge_length_in_a_snapshot_stops_a_member](huge_length_in_a_snapshot_stops_a_member.md) | A snapshot that claimed a huge length stopped its reader | yes |
| [idle_client_ignores_its_other_addresses](idle_client_ignores_its_other_addresses.md) | A client that was idle while the cluster grew ignored its other addresses | yes |
| [idle_string_ids_are_never_freed](idle_string_ids_are_never_freed.md) | The strings of dropped nodes filled memory and disk | yes |
| [image_of_a_reseated_server_outgrows_the_cluster](image_of_a_reseated_server_outgrows_the_cluster.md) | Returning members gave way to an image whose server had once had a new disk | yes |
| [image_without_a_seat_never_gives_way](image_without_a_seat_never_gives_way.md) | The image of a founder that had since lost its seat never gave way | yes |
| [images_that_outgrow_the_cluster_overrule_it](images_that_outgrow_the_cluster_overrule_it.md) | The side of an old image overruled the cluster if it had outgrown it and the image was gone | yes |
| [import_changes_values](import_changes_values.md) | An import changed values without a word | yes |
| [import_errors_point_the_wrong_way](../input-forms.md) | An import's errors named the wrong cause | no |
| [import_graph_ignores_graph](import_graph_ignores_graph.md) | `import_graph` ignored `graph=` | yes |
| [import_of_row_versions_kills_every_server](import_of_row_versions_kills_every_server.md) | An import with many versions of rows was admitted, and killed every server for good | yes |
| [import_run_again_locks_out_every_feed](import_run_again_locks_out_every_feed.md) | An import with `--bookmarks` that was run again locked out every feed | yes |
| [import_shows_string_ids_to_other_users](import_shows_string_ids_to_other_users.md) | An import's scratch folder was open to other users | yes |
| [import_takes_the_bookmarks_of_another_export](import_takes_the_bookmarks_of_another_export.md) | An import took the bookmarks of another export than its tables | yes |
| [import_without_bookmarks_doubles_a_feed](../swaps.md) | An export that was imported without its bookmarks doubled a feed | no |
| [imported_features_supersede_silently](imported_features_supersede_silently.md) | Imported features superseded rows without a count | no |
| [imported_features_take_seconds_for_1970](imported_features_take_seconds_for_1970.md) | Imported features took Unix seconds for 1970 | no |
| [in_step_hides_its_lag](in_step_hides_its_lag.md) | `in_step` handed over a stale batch with a false lag | yes |
| [in_step_loses_a_step](in_step_loses_a_step.md) | `in_step` lost a step after an error | yes |
| [in_step_misses_an_early_error](in_step_misses_an_early_error.md) | `in_step` did not share an early error | yes |
| [ingest_finds_edges_without_their_nodes](ingest_finds_edges_without_their_nodes.md) | An ingest found a new file of edges without the nodes that had come before it | yes |
| [ingest_has_no_patience_at_its_start](ingest_has_no_patience_at_its_start.md) | An ingest had no patience at its start | yes |
| [ingest_ignores_a_missing_time_column](ingest_ignores_a_missing_time_column.md) | Rows whose column of times was missing got the clock's time | yes |
| [ingest_ignores_column_options_on_stdin](ingest_ignores_column_options_on_stdin.md) | An ingest of standard input ignored the names of its fields | yes |
| [ingest_runs_past_an_exports_clock](ingest_runs_past_an_exports_clock.md) | An ingest ran past an export's clock, and lost edges | no |
| [ingest_skips_another_relation](ingest_skips_another_relation.md) | An ingest skipped equal records of another relation | no |
| [ingest_rounds_integers_silently](../input-forms.md) | An ingest of JSON rounded large integers | no |
| [ingest_spark_parts_rewrites_times](../sorted-ingest.md) | Eight sorted files of one day kept 107 of their 800 times | no |
| [ingest_stops_before_the_bad_record](ingest_stops_before_the_bad_record.md) | An ingest left out good records before a bad one | yes |
| [ingest_stops_when_old_file_expires](../sorted-ingest.md) | A feed stopped for good when a file that it had finished was deleted | no |
| [ingest_takes_timestamps_for_integer_times](ingest_takes_timestamps_for_integer_times.md) | An ingest wrote timestamps into a graph whose times are integers | yes |
| [ingest_writes_a_cut_line](ingest_writes_a_cut_line.md) | An ingest wrote a line that was cut off | yes |
| [ingested_export_loses_its_bookmarks](ingested_export_loses_its_bookmarks.md) | An export that was ingested lost its bookmarks | yes |
| [input_time_wrong_unit](../wrong-times.md) | An `input_time` in the wrong unit read the future | no |
| [interrupt_repeats_a_batch](interrupt_repeats_a_batch.md) | An interrupt repeated a batch | yes |
| [interrupted_restore_loses_later_writes](interrupted_restore_loses_later_writes.md) | A restore that was interrupted lost writes that were acknowledged after it | yes |
| [kept_examples_spoil_the_state](kept_examples_spoil_the_state.md) | An iterator that was kept for examples took over the loader's state | yes |
| [kept_iterator_gives_a_wrong_state](kept_iterator_gives_a_wrong_state.md) | An iterator that was kept for examples gave the state its own place | no |
| [kept_iterator_puts_ranks_in_different_passes](kept_iterator_puts_ranks_in_different_passes.md) | One rank's kept iterator put the ranks in different passes | yes |
| [kept_look_and_another_look_split_the_ranks](kept_look_and_another_look_split_the_ranks.md) | If one rank keeps the iterator of a look and another looks in its first step, they deal different passes | no |
| [killed_export_blocks_the_next](killed_export_blocks_the_next.md) | A killed export blocked the next | yes |
| [killed_ingests_leave_bookmarks](killed_ingests_leave_bookmarks.md) | Killed ingests left bookmarks that nothing deleted | yes |
| [labels_follow_the_callers_array](labels_follow_the_callers_array.md) | A loader copied its seeds but not their labels | yes |
| [large_writes_stay_in_doubt](large_writes_stay_in_doubt.md) | Several large writes to small servers stay in doubt, and end late | yes |
| [largest_cache_bytes_segfaults](largest_cache_bytes_segfaults.md) | The largest `cache_bytes` crashed the trainer | yes |
| [last_founder_cannot_be_replaced_as_documented](last_founder_cannot_be_replaced_as_documented.md) | The documented steps could not replace the last founder | no |
| [late_piece_cuts_a_snapshot_short](late_piece_cuts_a_snapshot_short.md) | A late piece cut a snapshot of the catalog short | yes |
| [late_server_undoes_a_restored_clusters_writes](late_server_undoes_a_restored_clusters_writes.md) | After more than 64 elections, a server that was not put back could undo later writes | yes |
| [layerwise_inference_fails_a_bare_assert](layerwise_inference_fails_a_bare_assert.md) | `model.inference(loader)` failed an assertion | no |
| [legal_write_can_never_be_stored](legal_write_can_never_be_stored.md) | A legal write could never be stored, and was told to try again | yes |
| [lightning_resume_repeats_a_pass](lightning_resume_skips_a_pass.md) | A resume under Lightning repeated a pass | no |
| [lightning_resume_skips_a_pass](lightning_resume_skips_a_pass.md) | A resume under Lightning skipped or repeated a pass | no |
| [lines_ignore_a_missing_time_field](lines_ignore_a_missing_time_field.md) | Rows on standard input that lacked the field named by `--time` got the clock's time | yes |
| [listing_bookmarks_kills_the_catalog](listing_bookmarks_kills_the_catalog.md) | Listing bookmarks killed every member of the catalog | yes |
| [live_backup_copied_in_place_keeps_the_history](live_backup_copied_in_place_keeps_the_history.md) | A backup of running servers that is copied back in place keeps the history | yes |
| [loader_goes_back_an_epoch](loader_goes_back_an_epoch.md) | A loader went back to an older epoch | yes |
| [loader_hangs_in_a_new_group](loader_hangs_in_a_new_group.md) | A loader hung in a new process group | yes |
| [loader_refused_as_overloaded](loader_refused_as_overloaded.md) | Batches were refused as overloaded with their whole timeout left | yes |
| [loader_skips_a_string_that_exists](loader_skips_a_string_that_exists.md) | A loader left out for ever a string id that was created after it | yes |
| [local_data_overrides_the_batch](local_data_overrides_the_batch.md) | The user's `Data` replaced fields of the batch | yes |
| [local_stranger_hangs_all_reads](local_stranger_hangs_all_reads.md) | A passed descriptor blocked every read thread | yes |
| [lone_evaluation_gets_half_the_seeds](lone_evaluation_gets_half_the_seeds.md) | One rank evaluated alone on its share, with no error | no |
| [lone_founder_founds_a_second_cluster](lone_founder_founds_a_second_cluster.md) | A cluster's only founder founded a second one | yes |
| [lone_founder_runs_a_rogue_catalog](lone_founder_runs_a_rogue_catalog.md) | A founder that knew its cluster still founded a Raft group | yes |
| [lone_loader_waits_for_ranks_without_one](lone_loader_waits_for_ranks_without_one.md) | A loader of one rank waited if the other ranks had made no loader at all | yes |
| [lone_loader_waits_ten_minutes](lone_loader_waits_ten_minutes.md) | A loader of one rank waited ten minutes | yes |
| [lone_pass_has_part_of_the_seeds](lone_pass_has_part_of_the_seeds.md) | A later pass that one rank made alone had only its share, with no error | yes |
| [long_log_keeps_servers_from_starting](long_log_keeps_servers_from_starting.md) | A long log kept every server from starting | yes |
| [long_look_without_collectives_splits_the_ranks](long_look_without_collectives_splits_the_ranks.md) | Without collectives, one rank's own loop can be taken for a short loop of all ranks | no |
| [look_after_a_resume_drops_it](look_after_a_resume_drops_it.md) | A look after a resume dropped the rest of the pass | no |
| [look_after_resume_restarts_one_rank](look_after_resume_restarts_one_rank.md) | After a look at a resumed pass, `set_epoch` began it again on that rank alone | yes |
| [look_after_set_epoch_splits_the_ranks](look_after_set_epoch_splits_the_ranks.md) | A look after `set_epoch` made ranks overlap | no |
| [look_at_a_last_step_splits_the_ranks](look_at_a_last_step_splits_the_ranks.md) | One rank's look at the last batch of a pass counted as that pass | yes |
| [look_at_an_empty_resumed_pass_fails](look_at_an_empty_resumed_pass_fails.md) | One rank's look into a resumed pass that has no steps left can put it ahead of the others | no |
| [look_within_a_pass_spoils_the_state](look_within_a_pass_spoils_the_state.md) | After a look at a batch within a pass, a resumed run skipped seeds | yes |
| [lost_founders_found_a_second_cluster](lost_founders_found_a_second_cluster.md) | Three founders that lost their disks founded a second cluster | yes |
| [lost_partition_fills_every_servers_memory](lost_partition_fills_every_servers_memory.md) | A partition without a majority stopped the writes to all others in the end | yes |
| [lost_partition_keeps_every_move_of_the_clock](lost_partition_keeps_every_move_of_the_clock.md) | While a partition has no majority, the log keeps every move of the clock for the retention time | no |
| [lost_replica_of_a_hub_is_never_rebuilt](lost_replica_of_a_hub_is_never_rebuilt.md) | A lost replica with a very long list was never rebuilt | yes |
| [maker_of_a_restore_in_doubt_rejects_the_next_one](maker_of_a_restore_in_doubt_rejects_the_next_one.md) | A server that died as it made a restore sometimes rejected the next one | yes |
| [malformed_csv_line_stops_an_ingest_early](malformed_csv_line_stops_an_ingest_early.md) | A malformed line of a CSV file stopped an ingest before it had written anything | yes |
| [mangled_cli_error_in_python](../input-forms.md) | Python garbled the command's error | no |
| [many_partitions_stall_every_server](many_partitions_stall_every_server.md) | Importing thousands of partitions stalled every server | yes |
| [many_rows_in_one_epoch_halt](many_rows_in_one_epoch_halt.md) | Three large writes to one node halted a partition | yes |
| [member_that_catches_up_outgrows_memory](member_that_catches_up_outgrows_memory.md) | A small member of the catalog outgrew its memory as it caught up | no |
| [member_with_a_tiny_graph_outgrows_memory](member_with_a_tiny_graph_outgrows_memory.md) | A needed member that held a tiny graph outgrew its memory | yes |
| [merging_a_hub_kills_every_replica](merging_a_hub_kills_every_replica.md) | Compacting a hub's list got all three replicas killed for memory | yes |
| [most_disks_go_back_and_a_write_is_given_up](../forks.md) | When four of five disks went back, the fifth gave up its writes | no |
| [moved_cluster_goes_on_from_its_shortest_log](moved_cluster_goes_on_from_its_shortest_log.md) | A moved cluster went on from a short log, and lost writes | yes |
| [needed_member_is_killed_by_new_nodes](needed_member_is_killed_by_new_nodes.md) | A small member of the catalog outgrows its memory once the others need it | yes |
| [negatives_come_from_the_future](negatives_come_from_the_future.md) | Negatives came from the future in a graph without a table of nodes | no |
| [new_file_reorders_starred_features](new_file_reorders_starred_features.md) | A new file changed what a `*` stood for, and stopped an ingest | yes |
| [new_rule_for_ranks_repeats_passes](new_rule_for_ranks_repeats_passes.md) | A new rule by which ranks agreed on the pass made ordinary scripts repeat or lose seeds | yes |
| [new_strings_panic_the_servers](new_strings_panic_the_servers.md) | With `--drop-idle`, a write with a new string id made the servers panic | no |
| [node_attributes_are_hidden_by_shoals_fields](node_attributes_are_hidden_by_shoals_fields.md) | A batch's fields hid attributes of nodes and edges | no |
| [nodes_ingested_after_edges_undo_a_feeds_rows](nodes_ingested_after_edges_undo_a_feeds_rows.md) | An export's nodes that were ingested after its edges replaced a feed's rows | yes |
| [num_edges_counts_expired_edges](num_edges_counts_expired_edges.md) | The count of edges included those that had left the window | yes |
| [numpy_ids_are_cut_at_a_nul](numpy_ids_are_cut_at_a_nul.md) | NumPy strings were cut at a NUL | yes |
| [old_client_waits_for_servers_of_a_lost_history](old_client_waits_for_servers_of_a_lost_history.md) | After a return to a backup of a smaller cluster, an old client was told to try again | yes |
| [old_folders_of_a_grown_cluster_overrule_the_majority](old_folders_of_a_grown_cluster_overrule_the_majority.md) | Old folders from before the cluster grew overruled the majority | yes |
| [old_image_leads_beside_a_running_majority](old_image_leads_beside_a_running_majority.md) | An old image led for a moment beside a running majority | yes |
| [old_image_seats_a_server_and_overrules_the_majority](old_image_seats_a_server_and_overrules_the_majority.md) | An old image that seats another server overruled the majority, and writes were lost | yes |
| [old_images_of_a_grown_cluster_overrule_the_majority](old_images_of_a_grown_cluster_overrule_the_majority.md) | Old images from before the cluster grew overruled the majority | yes |
| [old_snapshot_answers_after_an_image](old_snapshot_answers_after_an_image.md) | An old snapshot goes on answering after all disks went back to images | yes |
| [old_stamp_gets_a_second_content](old_stamp_gets_a_second_content.md) | A stamp from over 1,024 leaders ago got a second content | no |
| [one_bad_time_empties_a_window](../wrong-times.md) | One integer time in the wrong unit emptied the window | no |
| [one_extra_loop_splits_the_ranks](one_extra_loop_splits_the_ranks.md) | One rank's extra loop put the ranks in different passes | yes |
| [one_full_disk_keeps_a_moved_cluster_down](one_full_disk_keeps_a_moved_cluster_down.md) | One full disk kept a moved cluster down | yes |
| [one_full_gateway_refuses_for_all](one_full_gateway_refuses_for_all.md) | One gateway that lacked memory refused a large write for the whole cluster | yes |
| [one_large_write_kills_every_server](one_large_write_kills_every_server.md) | One write of 61 MiB killed every server | yes |
| [one_old_image_overrules_a_running_majority](one_old_image_overrules_a_running_majority.md) | One old image overruled a majority that was running, and writes were lost | yes |
| [one_paused_server_fails_counts_and_pins](one_paused_server_fails_counts_and_pins.md) | Counting waited for a paused server | yes |
| [one_read_error_stops_a_joining_server](one_read_error_stops_a_joining_server.md) | One read error stopped a joining server | yes |
| [one_server_away_fills_memory](one_server_away_fills_memory.md) | One absent server filled the memory of the others | yes |
| [one_server_without_the_token_fails_reads](one_server_without_the_token_fails_reads.md) | One server's refusal of a token ended the call | yes |
| [one_small_read_takes_gigabytes](one_small_read_takes_gigabytes.md) | One small read took gigabytes | yes |
| [one_small_server_fails_reads](one_small_server_fails_reads.md) | One small server failed a read that the others could answer | yes |
| [one_write_jumps_the_memory_reserve](one_write_jumps_the_memory_reserve.md) | A write of 3 MB took 600 MB | yes |
| [one_write_kills_every_server](one_write_kills_every_server.md) | One write that creates its nodes killed every server | yes |
| [only_member_gives_way_to_an_image_that_grew](only_member_gives_way_to_an_image_that_grew.md) | A catalog's only member gave up its log for an image that had grown | yes |
| [only_member_gives_way_to_an_image_that_moved](only_member_gives_way_to_an_image_that_moved.md) | A catalog's only member gives up its log for an image whose own server has been removed again | no |
| [ordinary_csv_forms_are_refused](../input-forms.md) | Ordinary forms of CSV were refused | no |
| [overloaded_reads_are_thrown_away_and_misnamed](overloaded_reads_are_thrown_away_and_misnamed.md) | Overloaded reads were started again too late, and blamed a missing majority | yes |
| [padding_hides_a_real_seed](padding_hides_a_real_seed.md) | Padding hid a real seed | yes |
| [parity_is_not_counted_in_claims](parity_is_not_counted_in_claims.md) | A copy or an import was promised no room for its parity | yes |
| [parts_outstay_their_time_with_many_partitions](parts_outstay_their_time_with_many_partitions.md) | With very many partitions, stored parts stayed for longer than 90 s | yes |
| [passing_error_strands_a_replica_short_of_memory](passing_error_strands_a_replica_short_of_memory.md) | A passing read error kept a replica closed while memory was tight | yes |
| [paused_server_misses_a_swap](paused_server_misses_a_swap.md) | A server that missed a swap wrote to the old graph | yes |
| [pickle_holds_the_token](pickle_holds_the_token.md) | A pickled graph held its token | no |
| [plain_number_as_time_window](../wrong-times.md) | A window in seconds was taken for milliseconds | no |
| [power_cut_after_a_move_loses_the_graph](power_cut_after_a_move_loses_the_graph.md) | A power cut soon after a move lost the graph | no |
| [pyg_node_loader_refuses_repeated_seeds](pyg_node_loader_refuses_repeated_seeds.md) | PyG's `NodeLoader` failed on a repeated seed | no |
| [pyg_workers_go_back](pyg_workers_go_back.md) | PyG's workers handed over older epochs | yes |
| [pyg_workers_hide_their_lag](pyg_workers_hide_their_lag.md) | PyG's workers handed over stale batches with a false lag | yes |
| [pyg_workers_miss_the_trainers_write](pyg_workers_miss_the_trainers_write.md) | PyG's workers hand over batches from before the trainer's own write | yes |
| [rank_that_waits_in_the_store_is_invisible](rank_that_waits_in_the_store_is_invisible.md) | A rank that waited in the store gave no sign of life | no |
| [ranks_deal_by_different_graphs](ranks_deal_by_different_graphs.md) | Ranks dealt their seeds by different states of the graph | yes |
| [ranks_pass_max_lag_in_turn](ranks_pass_max_lag_in_turn.md) | Under `in_step`, ranks passed `max_lag` in turn until all raised | yes |
| [read_error_after_restore_deletes_every_catalog](read_error_after_restore_deletes_every_catalog.md) | One read error after a restore deleted every catalog | yes |
| [read_error_at_a_start_ends_the_server](read_error_at_a_start_ends_the_server.md) | A passing disk error at a start ended the server | yes |
| [read_error_deletes_acknowledged_writes](read_error_deletes_acknowledged_writes.md) | A failed read deleted acknowledged writes | yes |
| [read_error_deletes_an_upload](read_error_deletes_an_upload.md) | An error in reading an upload's manifest deleted the upload | yes |
| [read_error_revives_lost_history](read_error_revives_lost_history.md) | A failed read revived a replica of a lost history | yes |
| [read_token_exhausts_memory_over_grpc](read_token_exhausts_memory_over_grpc.md) | A read token could exhaust memory over gRPC | yes |
| [read_token_takes_every_descriptor](read_token_takes_every_descriptor.md) | A read token could take every file descriptor | yes |
| [reads_crawl_on_a_disk_with_a_long_delay](reads_crawl_on_a_disk_with_a_long_delay.md) | Readers crawled on a disk that takes over 5 ms for any read | yes |
| [reads_fail_while_memory_is_short](reads_fail_while_memory_is_short.md) | A read that waited for disks timed out, and did not say why | yes |
| [reads_from_disk_pass_memory_limit](reads_from_disk_pass_memory_limit.md) | Reads took memory that nothing counted | yes |
| [real_pass_is_refused_as_a_lone_one](real_pass_is_refused_as_a_lone_one.md) | A pass of all ranks was refused as one rank's alone | yes |
| [refused_bookmark_write_is_committed](refused_bookmark_write_is_committed.md) | A write that was refused for its bookmark was committed later | yes |
| [refused_write_ends_in_doubt](refused_write_ends_in_doubt.md) | With one server paused, a write that should be refused ended in doubt | yes |
| [rehearsed_restore_takes_over_the_live_cluster](rehearsed_restore_takes_over_the_live_cluster.md) | A backup that was tried out on the retired founders took over the live cluster | yes |
| [removal_as_a_third_server_joins_never_ends](removal_as_a_third_server_joins_never_ends.md) | A removal never ended if a third server was just joining | no |
| [remove_hangs_on_an_abandoned_import](remove_hangs_on_an_abandoned_import.md) | A drain waited for ever for an unfinished import | yes |
| [removed_server_changes_its_log](removed_server_changes_its_log.md) | The refused start of a removed server changes its folder | yes |
| [renewal_doubles_every_edge](renewal_doubles_every_edge.md) | A renewal doubled every edge of a feed | yes |
| [renewal_from_bare_frames_loses_writes](renewal_from_bare_frames_loses_writes.md) | A renewal from bare data frames could lose writes at the swap | yes |
| [renewal_keeps_every_dropped_string](renewal_keeps_every_dropped_string.md) | A renewal kept every dropped string | yes |
| [renewal_swaps_colliding_ids](renewal_swaps_colliding_ids.md) | A renewal swapped the integers of two colliding strings | yes |
| [renewed_feed_stops_at_shed_colliding_strings](renewed_feed_stops_at_shed_colliding_strings.md) | After a renewal, a feed was refused if two shed strings had the same hash | yes |
| [repair_deletes_the_only_copy](repair_deletes_the_only_copy.md) | A repair replaced the only copy of a write by an older checkpoint | yes |
| [repair_stops_writes_on_disks_two_thirds_full](repair_stops_writes_on_disks_two_thirds_full.md) | One server's repair stopped writes on disks that were two thirds full | yes |
| [repair_waits_for_ever_on_a_failing_disk](repair_waits_for_ever_on_a_failing_disk.md) | Repair waited for ever for a server that could not write | yes |
| [reported_restore_loses_later_writes](reported_restore_loses_later_writes.md) | Servers without a majority followed a restore, and lost the writes that came after it | yes |
| [restart_doubles_row_versions_past_a_lowered_limit](restart_doubles_row_versions_past_a_lowered_limit.md) | A server whose limit was lowered could outgrow it as it restarted | yes |
| [restart_of_several_partitions_stops_writes](restart_of_several_partitions_stops_writes.md) | A nearly full server with several partitions could refuse writes after a restart | no |
| [restart_outgrows_memory_with_row_versions](restart_outgrows_memory_with_row_versions.md) | A restart needed twice the index of row versions, so full servers never started again | yes |
| [restart_waits_for_every_row](restart_waits_for_every_row.md) | After a restart on a slow disk, replicas waited for their rows far longer than 11 seconds | yes |
| [restarted_job_mismatches_loaders](restarted_job_mismatches_loaders.md) | A restarted job compared its loaders with those of the dead attempt | yes |
| [restarted_newcomers_of_an_image_stay_a_second_cluster](restarted_newcomers_of_an_image_stay_a_second_cluster.md) | Servers that an image had seated stayed a second cluster if they were down as it gave way | yes |
| [restore_deletes_a_log_that_it_could_not_read](restore_deletes_a_log_that_it_could_not_read.md) | A restore deleted a log that could not be read | yes |
| [restore_deletes_replicas_that_had_moved](restore_deletes_replicas_that_had_moved.md) | A restore deleted replicas that had moved | yes |
| [restore_forgets_an_export](restore_forgets_an_export.md) | A restore that went back forgot an export, and the swap of its data frames lost a write | yes |
| [restore_in_doubt_loses_later_writes](restore_in_doubt_loses_later_writes.md) | Writes that are acknowledged while a restore is in doubt can be lost | yes |
| [restore_leaves_the_graph_unreadable](restore_leaves_the_graph_unreadable.md) | A restore left the graph unreadable | yes |
| [restore_of_a_working_cluster_destroys_partitions](restore_of_a_working_cluster_destroys_partitions.md) | A restore of a working cluster destroyed partitions | yes |
| [restore_overlooks_the_longest_log](restore_overlooks_the_longest_log.md) | A restore overlooked the longest log | yes |
| [restore_prefers_the_empty_catalog](restore_prefers_the_empty_catalog.md) | A restore preferred an empty catalog to a backup | yes |
| [restore_prints_too_late_an_epoch](restore_prints_too_late_an_epoch.md) | A restore printed too late an epoch | yes |
| [restore_sets_aside_replicas_seconds_ahead](restore_sets_aside_replicas_seconds_ahead.md) | A restore could not use replicas that were seconds ahead | yes |
| [restore_that_loses_the_log_forgets_an_export](restore_that_loses_the_log_forgets_an_export.md) | A restore that loses the end of the log forgets an export, and the swap of its data frames can lose a write | no |
| [retired_founders_stop_restarts](retired_founders_stop_restarts.md) | Servers could not start once the founders were retired | yes |
| [retries_outlive_their_key](retries_outlive_their_key.md) | A committed write was refused until its key expired | yes |
| [returning_replica_shares_its_folder](returning_replica_shares_its_folder.md) | A replica that moved away and back shared a folder with its predecessor | yes |
| [rolling_restart_stops_writes_with_row_versions](rolling_restart_stops_writes_with_row_versions.md) | A rolling restart stopped the writes of a graph with many versions of rows | yes |
| [round_misses_the_nearest_value](round_misses_the_nearest_value.md) | Rounding to 16 bits missed the nearest value | yes |
| [rows_are_taken_for_another_type](rows_are_taken_for_another_type.md) | A writer's rows were stored as another type | no |
| [same_host_read_outlives_its_timeout](same_host_read_outlives_its_timeout.md) | A first large read on a server's host outlasted its timeout | yes |
| [same_seeds_are_not_shared](same_seeds_are_not_shared.md) | The same seeds at different times were taken for a split | yes |
| [sampler_resumes_in_another_order](sampler_resumes_in_another_order.md) | A sampler resumed a pass in another order | yes |
| [scrub_keeps_the_disk_full](scrub_keeps_the_disk_full.md) | The scrub kept replaced files for hours | yes |
| [scrub_never_reads_the_disk](scrub_never_reads_the_disk.md) | The scrub checked the page cache and not the disk | yes |
| [scrub_races_with_a_reused_slot](scrub_races_with_a_reused_slot.md) | The memory scrub took a reused slot for damage | yes |
| [seatless_servers_never_join_a_moved_cluster](seatless_servers_never_join_a_moved_cluster.md) | Servers without a seat never joined a moved cluster | yes |
| [second_restore_loses_a_history](second_restore_loses_a_history.md) | A second restore made one of two histories give up its writes | yes |
| [second_server_lost_at_promotion_stops_writes](second_server_lost_at_promotion_stops_writes.md) | A second server that lost its disk while it was made a voter stopped all writes | yes |
| [seconds_frame_becomes_ms](../input-forms.md) | A frame with times in seconds made a graph in milliseconds | no |
| [sequence_resent_across_an_upgrade_is_refused](sequence_resent_across_an_upgrade_is_refused.md) | A write with `edges_before` was sent to servers that ignore it | yes |
| [server_added_after_a_backup_never_gets_a_seat](server_added_after_a_backup_never_gets_a_seat.md) | Servers that were added after a backup refused a seat for ever | yes |
| [server_deletes_a_folder_named_graphs](server_deletes_a_folder_named_graphs.md) | A server deleted whatever was under `graphs/` | yes |
| [server_hoards_dropped_batches](server_hoards_dropped_batches.md) | A server kept the batches that its clients had dropped | yes |
| [server_that_missed_import_and_swap_gives_the_old_graph](server_that_missed_import_and_swap_gives_the_old_graph.md) | A server that missed both an import and a swap gives new clients the old graph | yes |
| [servers_own_user_takes_its_socket](servers_own_user_takes_its_socket.md) | A process of the server's own user could be sent a client's token | yes |
| [set_epoch_hides_a_restart_from_a_rank](set_epoch_hides_a_restart_from_a_rank.md) | Ranks that call `set_epoch` before only some loops can deal different passes | no |
| [set_epoch_repeats_the_rest_of_a_pass](set_epoch_repeats_the_rest_of_a_pass.md) | After a resumed pass, `set_epoch` with its number gave only the rest of it again | yes |
| [short_absence_never_catches_up](short_absence_never_catches_up.md) | A server on a nearly full disk never caught up | yes |
| [short_of_memory_reads_fail](short_of_memory_reads_fail.md) | Reads failed while servers were short of memory | yes |
| [short_timeout_is_never_hedged](short_timeout_is_never_hedged.md) | Reads with a short timeout were never hedged | yes |
| [slow_replica_is_never_hedged](slow_replica_is_never_hedged.md) | A round's only call was never hedged while bytes came | yes |
| [slow_write_always_loses](slow_write_always_loses.md) | A write of new nodes that took over ten seconds never committed | yes |
| [small_graph_is_refused_new_nodes](small_graph_is_refused_new_nodes.md) | A small graph on a very small server was refused new nodes | yes |
| [small_graph_is_refused_within_its_grant](small_graph_is_refused_within_its_grant.md) | A small graph is refused writes that 3343da7 promised to take | yes |
| [small_server_is_killed_by_larger_peers](small_server_is_killed_by_larger_peers.md) | A small server was killed by new nodes that its larger peers accepted | yes |
| [squeeze_refuses_no_write](squeeze_refuses_no_write.md) | The audit's shortage of memory got no write refused in `churn-three` | yes |
| [stale_file_of_rows_is_served](stale_file_of_rows_is_served.md) | A file of rows from a lost history was served | yes |
| [star_drops_columns_of_later_files](star_drops_columns_of_later_files.md) | A `*` in the features left out columns that the first file lacked | yes |
| [star_takes_another_order_under_a_new_name](star_takes_another_order_under_a_new_name.md) | A `*` could stand for its columns in another order than the graph's | no |
| [start_hides_the_folder_that_fails](start_hides_the_folder_that_fails.md) | A server that could not list a folder said that it waited for the catalog | yes |
| [status_page_sends_token_in_the_clear](status_page_sends_token_in_the_clear.md) | The status page sent its token in the clear | yes |
| [status_takes_a_newcomer_for_a_forgotten_server](status_takes_a_newcomer_for_a_forgotten_server.md) | The status spoke of old disks after a new server had failed to join | yes |
| [stopped_server_says_it_is_ready](stopped_server_says_it_is_ready.md) | A server that had stopped for another history said that it was ready | no |
| [stored_parts_outstay_their_time](stored_parts_outstay_their_time.md) | Stored parts stayed for longer than the promised 90 s | yes |
| [straggler_of_a_restore_takes_over_a_backup](straggler_of_a_restore_takes_over_a_backup.md) | One server that missed the return to a backup made the cluster discard its catalog | yes |
| [strangers_depose_the_leader](strangers_depose_the_leader.md) | Requests for /ready stopped all writes | yes |
| [strangers_evict_readers](strangers_evict_readers.md) | Strangers took the places of readers | yes |
| [strangers_exhaust_memory](strangers_exhaust_memory.md) | Strangers could get a server killed for memory | yes |
| [stray_quote_swallows_rows](stray_quote_swallows_rows.md) | A stray quote swallowed the rows after it | yes |
| [string_ids_miss_new_servers](string_ids_miss_new_servers.md) | The connection for string ids did not learn of new servers | yes |
| [string_ids_outlast_the_deadline](string_ids_outlast_the_deadline.md) | Calls with string ids outlasted their deadline | yes |
| [string_import_is_not_replaced](string_import_is_not_replaced.md) | An unfinished import with string ids had to be dropped by hand | yes |
| [suspended_server_understates_lag](suspended_server_understates_lag.md) | A suspended server understated its lag | yes |
| [swap_after_a_restore_drops_writes](swap_after_a_restore_drops_writes.md) | A swap after a restore that went back lost a write | yes |
| [swap_drops_keyed_writes_in_silence](swap_drops_keyed_writes_in_silence.md) | A renewal lost the writes that had no bookmark | yes |
| [swap_in_doubt_says_to_try_again](swap_in_doubt_says_to_try_again.md) | A swap in doubt said that it was safe to try again | yes |
| [swap_loses_bookmarked_writes](../swaps.md) | A swap lost writes that had bookmarks | no |
| [swap_of_an_earlier_copy_drops_writes](swap_of_an_earlier_copy_drops_writes.md) | A swap lost writes if the copy was older than the graph in service, or came from a dropped copy | yes |
| [swap_of_an_old_backup_from_frames_drops_writes](swap_of_an_old_backup_from_frames_drops_writes.md) | The swap of an older backup that came as data frames lost writes | yes |
| [swap_of_an_older_graphs_export_drops_writes](swap_of_an_older_graphs_export_drops_writes.md) | A swap lost writes if the export was of an ancestor or a copy of the graph in service | yes |
| [swap_of_an_unrelated_import_drops_writes](swap_of_an_unrelated_import_drops_writes.md) | A swap lost writes when the import did not say what it had copied | yes |
| [swap_undoes_a_change_of_groups](swap_undoes_a_change_of_groups.md) | A swap undid a change of groups | no |
| [three_damaged_checkpoints_that_differ](three_damaged_checkpoints_that_differ.md) | Three flipped bits lost a partition whose replicas had different files | yes |
| [three_destroyed_files_that_differ](three_destroyed_files_that_differ.md) | A partition stayed down if each replica had lost much of a file that only it had | no |
| [three_flipped_bits_lose_a_partition](three_flipped_bits_lose_a_partition.md) | Three flipped bits in different files lost a partition | yes |
| [timed_batch_outlives_its_timeout](timed_batch_outlives_its_timeout.md) | A large batch outlived its timeout | yes |
| [timed_batch_refused_under_the_limits](timed_batch_refused_under_the_limits.md) | A batch as of a time was refused at a third of the limit | yes |
| [timeout_does_not_name_a_loading_disk](timeout_does_not_name_a_loading_disk.md) | A timeout did not say that a server was still loading its rows | no |
| [times_change_in_silence](times_change_in_silence.md) | Times were rounded in silence, and a date in a list wrapped around | yes |
| [tls_records_without_data_hold_read_threads](tls_records_without_data_hold_read_threads.md) | TLS records without data held the read threads | yes |
| [token_goes_to_an_unchecked_socket](token_goes_to_an_unchecked_socket.md) | A client sent its token to any local socket of the right name | yes |
| [trainer_in_the_same_group_kills_the_server](trainer_in_the_same_group_kills_the_server.md) | A trainer in a server's control group got the server killed | no |
| [two_exports_leave_a_partial_backup](two_exports_leave_a_partial_backup.md) | Two exports to one folder left a partial backup | yes |
| [two_ingests_jam_the_name](two_ingests_jam_the_name.md) | Two copies of an ingest jammed its name for good | yes |
| [two_looks_put_ranks_in_different_passes](two_looks_put_ranks_in_different_passes.md) | After two looks at a batch, the ranks dealt different passes | yes |
| [unlistable_folder_stops_a_server](unlistable_folder_stops_a_server.md) | One replica's folder that could not be listed kept its whole server from starting | yes |
| [unlistable_partition_stops_a_server](unlistable_partition_stops_a_server.md) | One partition's folder that could not be listed kept its whole server from starting | yes |
| [unopened_copy_replaces_a_newer_folder](unopened_copy_replaces_a_newer_folder.md) | A copy that had failed to open later replaced a newer folder | yes |
| [unseen_memory_limit_aborts_servers](unseen_memory_limit_aborts_servers.md) | Servers aborted under `ulimit -d` | yes |
| [up_fails_after_a_server_was_removed](up_fails_after_a_server_was_removed.md) | `shoal up` failed once a server had been removed | yes |
| [up_stops_all_for_one_bad_disk](up_stops_all_for_one_bad_disk.md) | `shoal up` killed every server because one was not ready | yes |
| [upgrade_forgets_row_times](upgrade_forgets_row_times.md) | After an upgrade, a late row replaced a newer one | no |
| [waiting_large_writes_pass_memory_limit](waiting_large_writes_pass_memory_limit.md) | Large writes took a server that was cut off past its memory | yes |
| [warehouse_times_are_refused](../input-forms.md) | A warehouse's spelling of times was refused | no |
| [web_page_drops_the_graph](web_page_drops_the_graph.md) | A web page could drop the graph of a local cluster | yes |
| [wide_edge_attr_refused_under_the_limits](wide_edge_attr_refused_under_the_limits.md) | A batch with wide edge attributes was refused far under the limits | yes |
| [wiped_founder_locks_out_the_data](wiped_founder_locks_out_the_data.md) | A wiped founder made the servers with the data exit | yes |
| [write_calls_an_acknowledged_string_unknown](write_calls_an_acknowledged_string_unknown.md) | A write was refused for a string id that had been acknowledged | yes |
| [write_drops_the_time_of_rows](write_drops_the_time_of_rows.md) | A write without edges dropped its time in silence | yes |
| [write_that_fits_later_is_refused_for_good](write_that_fits_later_is_refused_for_good.md) | A write was refused for good, and committed ten seconds later | yes |
| [write_turns_nulls_into_nan](write_turns_nulls_into_nan.md) | A write stored nulls as NaN, and masked values as they lay | yes |
| [writer_is_left_on_the_retired_graph](../swaps.md) | A writer went on writing to the graph that was swapped out | no |
| [writer_never_learns_of_new_servers](writer_never_learns_of_new_servers.md) | A client that only wrote never learned of new servers | yes |
| [writes_to_old_images_are_set_aside](writes_to_old_images_are_set_aside.md) | Writes that old images take before the other servers return are set aside | no |
