# Proving a drop copy complete

## The problem

A trade that is made outside the cluster reaches it only on the drop copy. A gap fill or a reset can hide one, and looks the same when it hides none. One such
trade took 95,000 of an account's 100,000, and [90,000 more was approved](bugs/drop-copy-gap.md).

Stopping for every such break [stopped sound firms](bugs/false-drop-copy-gaps.md) each morning. So the adapter came to allow for what the venue *might* have sent:
up to 6 messages for its timers, 8 for broken calls, and any reset after a Logout. That took 14 stored fields, and still [lost trades in three ways](bugs/losses-that-fix-hides.md).
The wrong guess was that better counting would close those. It can't, as the bytes are the same. The choice has to rest on something else that is known.

## Options

| way | result |
| --- | --- |
| Count the heartbeats exactly | A venue stops sending them when it gives up the line, and doesn't say when that was. |
| Log on with HeartBtInt 0, so that there are none | Such a venue may never give up a dead line, and then refuses the next Logon. |
| Ask for the open orders (`AF`), or about each (`H`) | That finds the fills of our own orders, and is done. An outside order that has filled is in no list. |
| Call again at once after the daily Logout | That narrows the window without closing it. |
| Reset within the session | That loses nothing, and is taken so if the venue does it. Only by agreement may we. |
| Trust a reset that follows the venue's own Logout, or that comes while the day is closed | It needs no setting, but a trade in the old day's queue is wiped all the same. |
| Book the venue's list of trades (`AD`) | A list may name trades in other ways than the drop copy, and each would then be booked twice. |
| Ask for the positions (`AN`) | They are as of a time that we can't place. |
| **Count only what the venue must have sent** | Taken. It proves a kill, a restart and a short cut, with 5 stored fields. |
| **Compare the list, and book nothing from it** | Taken. A list that names trades otherwise can only hold too much. |
| **Let the firm say when nothing trades** | Taken, for venues with no list. It is a statement that somebody can answer for. |

## Details

- A gap begins at the SendingTime of the last message in sequence, and not when that was read: a paused adapter reads old messages late.
- A broken call explains one message and not two, and our Logout none, as some venues answer it by hanging up.
- A gap waits a second for the list before it is held, so an ordinary night raises no alert. No order goes to that venue meanwhile.
- An empty list may be from a session that is entitled to no trades. And one may show a bust only by leaving its trade out. So a list must have each fill of its time that the drop copy brought: of the last 65,536, or after a restart the last one.
- Each gap is asked about once. A venue that hangs up on the question would otherwise never be in step.
- As every reset is now a gap, a venue that begins again by itself can be followed at any hour. Before, that [lost a restart's trades](bugs/venue-resets-first.md).

## What is assumed

The venue numbers every trade, and asks for what it has missed of ours. Its list has busts and corrections. Trades that are reported late are
[searched for](bugs/days-list-stalls-the-firm.md). No real venue has been tried.
