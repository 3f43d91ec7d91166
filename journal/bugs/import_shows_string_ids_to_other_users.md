# An import's scratch folder was open to other users

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** During an import, any user could read the graph's string ids.

**Cause.** A folder that no later run needs to find was made with the default mode, and the mode 700 applied only to folders that did not exist yet.

**Fix.** Every scratch folder is made with mode 700, and one that exists already is set to it.

**Test.** crates/partition/src/scratch.rs::no_other_user_can_enter_the_folder. Before, the mode was 755.

**Cost.** None.

**Review.** An independent review watched an import of string ids with the umask 0 and a `--scratch` folder that did not exist yet. Both folders that it made there had the mode 700. It also read every other place that makes a temporary file or folder, and found none that is open to others.
