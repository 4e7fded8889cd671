# A router's tags, and a venue's

## The problem

A trial as a broker had 19 of 20 common instructions rejected, and a fill's market, liquidity flag and commission were dropped.

## Which tags may pass

The charge rests on two things: no more lots than OrderQty, and no price beyond the limit. Every order leaves with both. So a tag may pass unread if it can't overrule either.

| Option | Verdict |
| --- | --- |
| Whatever the venue's file lists | One line would let discretion or a cash quantity past the check. |
| A fixed list | Every venue has tags of its own. |
| **Standard tags from a fixed list, user-defined ones on the file's word, and either only if the file lists it** | Chosen. |

An unlisted tag rejects its order. Dropping it would send another order than the client's: a lost MinQty trades odd lots.

The adapter decides, as only it reads the venue's file, which holds passwords. Telling the gateways would let them block at once, but would put a table for each venue on the check's path, for what is a mistake of set-up.

An amend inherits the fields that it leaves out, which is right for parties and wrong here: a peg could never become a limit order. So instructions are replaced as one, and a FIX replacement with none says so.

## The way back

| Option | Verdict |
| --- | --- |
| A larger `Report` | Every report of the main job would grow from 40 bytes. |
| A second stream | It would need its own confirmations, saves and order. |
| **Pieces that look like reports, ahead of their own** | Chosen. They are saved, resent and ordered like any other, as a `Reminder` is. A fill costs two more. |

The same pieces carry a rejection's Text, which used to be only in the adapter's log. The records have a fill's fields beside its ids, and not in the gateway's journal.
So a fill that is recovered for a client lacks them. So does the binary protocol, whose clients close on a frame that they don't know.

## What the seeds found

New seeds with no sending ahead showed a cancel's ClOrdID [used twice](bugs/cancel-name-used-twice.md).
