# A server on a nearly full disk never caught up

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A server was away for 45 s, and its peers, which were short of disk, deleted the one part that it missed. It had no room for their checkpoint
beside its own, and never served again.

**Cause.** The old checkpoint was deleted only after the new one was open.

**Fix.** Without room for both, the server gives the old one up first, with the stored parts that the copy makes needless (`replicas/cramped.rs`). It needs
proof: a majority of the replicas must offer checkpoints with all its writes, and it reads their files through and checks them. Files that the copy shares with
the old checkpoint stay. Stored parts now leave the disk that is promised to such a copy alone, or a stream of writes would take it.

**Test.** crates/server/tests/simulation/room.rs::a_server_without_room_for_two_checkpoints_catches_up. Without the fix it never does.
`a_checkpoint_is_not_given_up_while_only_one_peer_has_a_sound_one` checks the proof. They replace the script, whose fault depends on when the replicas happen to
save. In a run where it landed, 3343da7 needed 464 MiB of the 180 that were free, and with the fix the server gave up its checkpoint and copied 431 MiB.

**Cost.** Such a copy reads the files three times over the network. While one of the two peers is down or damaged, the server waits.

**Review.** An independent review lost data with it. Two cramped replicas that lacked different files each took the other for proof, and both gave their checkpoints up. When the third
server then lost its disk, the partition never came back. A server now withdraws its offer and then asks its witnesses again, which also notices one that died during the proof.
room.rs::two_replicas_do_not_give_their_checkpoints_up_on_each_others_word failed before that. Crashes and errors between the steps, and pins, were checked only by reading.
