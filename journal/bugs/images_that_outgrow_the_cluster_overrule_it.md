# The side of an old image overruled the cluster if it had outgrown it and the image was gone

**Status:** fixed

**Found by.** A developer, while fixing [a related bug](old_image_seats_a_server_and_overrules_the_majority.md).

**How it showed.** A cluster had grown from one server to three. The first was started alone on an image from before that, and three new servers joined it. It was then
wiped, and seated again. When the other two returned, they set their logs aside, and an acknowledged write was only in their folders `lost-*`.

**Cause.** The servers that an image has seated must follow it when it gives way. They did so once a history with more servers had seated it anew, but the two returning
servers saw just the same. The logs cannot tell the two cases apart.

**Fix.** A server that gives way notes the leaders that only its old history had, in the file `renounced`, and tells them in its messages. Only such word makes the others
follow (`catalog/seniority.rs`). A first fix went by whether the process had met that voter before. It failed for members that were paused, and [for new servers that had
restarted](restarted_newcomers_of_an_image_stay_a_second_cluster.md).

**Test.** `test_old_images.py::test_members_keep_their_logs_if_the_image_has_been_seated_anew`, with stopped and with paused members.

**Cost.** One small file, and eight bytes or so in a Raft message for each such leader. If the image's server is wiped or stays down, the servers that it has seated keep
their history and warn, until an operator empties their folders.

**Review.** A tester who had not seen the fix reran the script with paused members, and they kept their logs. The scripts of four earlier bugs with images and backups passed,
as did six random stories of growth and images, and reading showed no way for `renounced` to mislead a sound server. But the fix let a catalog's only member give way without
any such word, and in three of three runs it set an acknowledged write aside for an image that two new servers had joined.

That case [has since been fixed](only_member_gives_way_to_an_image_that_grew.md).
