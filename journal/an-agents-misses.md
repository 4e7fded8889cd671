# Why an agent's instructions are slow

## Questions for a 32-core machine

1. At full size, where do the samples of agents and check threads fall, by function and by instruction?
2. Sixty processes run the same code at sixty addresses. What does that cost in the branch predictor?
