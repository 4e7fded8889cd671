# Three faults of the console's page

**How they showed.** Enter on an account's Close button opened the dialog again. A console that hung looked live for 16 s.
An alert's Show button kept an old search, so it could list nobody, and on a phone it changed a list that was out of sight.

**Causes.** A row opened on the key's release, and a closing dialog hands the focus back to its row before that. The page was marked as out of date
only once a request had failed, which takes 15 s. Show set one of three filters.

**Fixes.** A row opens when the key goes down, and ignores repeats. A refresh that has waited 3 s marks the page, and goes on waiting. A shorter limit on
the requests would have failed a slow but sound console for good. Show sets all three filters, and scrolls.

**Test.** `Console.WorksByKeyboardAndOnAPhoneAndShowsThatItHangs` failed at each of the three in turn.
