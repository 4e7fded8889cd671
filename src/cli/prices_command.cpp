#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cluster/probes.h"
#include "config/founding.h"
#include "venue/control.h"

namespace headroom::cli {
namespace {

struct PricesArguments {
    std::string cluster;
    double factor = 1;
    std::vector<std::string> symbols;
};

Result<std::vector<InstrumentId>> find_underlyings(const config::ClusterFile& file,
                                                   const std::vector<std::string>& symbols) {
    const auto reference = config::founding_reference(file);
    if (!reference) return tl::unexpected(reference.error());
    std::vector<InstrumentId> underlyings;
    for (const std::string& symbol : symbols) {
        const auto id = reference->find_instrument(symbol);
        if (!id || reference->contract(*id).is_option()) {
            return failure("the reference files have no stock or future \"{}\"", symbol);
        }
        underlyings.push_back(*id);
    }
    return underlyings;
}

Result<int> move_prices(const PricesArguments& arguments) {
    const auto file = config::load(arguments.cluster);
    if (!file) return tl::unexpected(file.error());
    auto underlyings = find_underlyings(*file, arguments.symbols);
    if (!underlyings) return tl::unexpected(underlyings.error());
    auto client = cluster::connect(*file);
    if (!client) return tl::unexpected(client.error());
    const venue::MovePrices move{client->loop().random(), arguments.factor,
                                 std::move(*underlyings)};
    const std::vector<NodeId> feeds = file->nodes(Role::feed);
    const auto moved = client->ask_each<venue::PricesMoved>(feeds, move, 5s);
    if (moved.empty()) return failure("the simulated feed does not answer");
    for (const NodeId feed : feeds) {
        if (!moved.contains(feed))
            fmt::print(stderr, "warning: {} does not answer, and may lack the move\n",
                       node_name(feed));
    }
    fmt::print("prices moved by {:+.4g}%\n", (arguments.factor - 1) * 100);
    return 0;
}

}  // namespace

void add_prices_command(Commands& commands) {
    const auto arguments = std::make_shared<PricesArguments>();
    CLI::App& command = commands.add("move-prices", "Scale the simulated feed's prices",
                                     [=] { return move_prices(*arguments); });
    command.add_option("factor", arguments->factor, "0.95 is a fall of 5%")
        ->required()
        ->check(CLI::Range(0.01, 100.0));
    command.add_option("symbols", arguments->symbols, "Stocks and futures; by default all");
    add_cluster_option(command, arguments->cluster);
}

}  // namespace headroom::cli
