# The command line read 0100 as 64, and an empty price as none

**Found by** an outside test.

**How it showed.** `order buy` of 0100 lots bought 64. With an unset variable for `--price` or `--stop`, a market order went out.

**Cause.** The option parser reads C's octal and hexadecimal, and options took an empty text for their default.

**Fix.** Every option of every command now takes only decimal numbers, and no empty value.

**Test.** The three tests of `CommandLine`.

**Cost.** A script that passes an empty value now exits with 2.
