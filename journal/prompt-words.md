# A word on prices that waits for no other work

The question for a 32-core machine: in the bursts of a `day`, what does a leader do between two words that are 35 ms apart?
