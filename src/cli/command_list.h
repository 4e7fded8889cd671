// Every function that adds subcommands, in the order of `headroom --help`. main.cpp includes this
// twice, to declare them and to call them.
COMMAND(add_cluster_commands)
COMMAND(add_bench_commands)
COMMAND(add_audit_command)
COMMAND(add_simulate_command)
COMMAND(add_order_command)
COMMAND(add_operate_commands)
COMMAND(add_prices_command)
