# `follow` took an amend alone, and never reported it

**Found by** a review.

**How it showed.** A restarted program followed only the last version of an amended order. It got no error and no report, whatever traded.

**Cause.** An amend is added to the order that it replaces, and was dropped if there was none.

**Fix.** That is an error now, in `Client`, C++, C and Python. Following it as an order of its own would be wrong: if it never took effect, it would be told as cancelled while the order rests.

**Test.** `Following.AnAmendIsNotTakenInSilenceWithoutItsOrder`.

**Cost.** Such a program now gets an exception, or false in C.
