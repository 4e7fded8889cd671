# Why an order's budget is elsewhere

The question for a 32-core virtual machine: at full size, why is each `budget_elsewhere` given, and where does an ask's time go? Smaller firms have leaders with time to spare, and show neither.
