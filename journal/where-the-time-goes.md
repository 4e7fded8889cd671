# Where the time goes

The question: at full size on one machine, which roles compute and which wait, in a calm market and in a moving one, and how far is each workload from its limit?
