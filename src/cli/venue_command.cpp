#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/signature.h"
#include "operate/adapters.h"

namespace headroom::cli {
namespace {

struct Arguments {
    std::string cluster;
    std::map<std::string, std::string> fields;
};

Result<int> run(Arguments arguments, const std::string& action) {
    const auto file = config::load(arguments.cluster);
    if (!file) return tl::unexpected(file.error());
    auto client = cluster::connect(*file);
    if (!client) return tl::unexpected(client.error());
    std::erase_if(arguments.fields, [](const auto& each) { return each.second.empty(); });
    arguments.fields["who"] = signature(*file, arguments.fields["who"]);
    const auto done = operate::ask_adapters(*file, *client, {action, arguments.fields});
    if (!done) return tl::unexpected(done.error());
    if (done->stage == operate::ChangeReport::Stage::unseconded) {
        return failure("{}", operate::unseconded_refusal);
    }
    for (const std::string& line : done->lines) fmt::print("{}\n", line);
    return 0;
}

}  // namespace

void add_venue_commands(Commands& commands) {
    const auto arguments = std::make_shared<Arguments>();
    auto& fields = arguments->fields;
    CLI::App& venue = commands.add("venue", "What an adapter can't settle with its venue", {});
    const auto add = [&](const std::string& name, const char* help) -> CLI::App& {
        CLI::App& command =
            commands.add(venue, name, help, [=] { return run(*arguments, "venue-" + name); });
        add_cluster_option(command, arguments->cluster);
        command.add_option("--node", fields["node"], "Such as exchange:0, if there are several");
        if (name == "list") return command;
        command.add_option("--why", fields["why"], "For the node's log")->required();
        command.add_option("--who", fields["who"], "By default your login name");
        return command;
    };
    add("list", "Show the held reports, and the orders in doubt");
    add("end", "End an order that the venue doesn't know, and free its charge")
        .add_option("order", fields["order"], "Its ClOrdID at the venue")
        ->required();
    CLI::App& dismiss =
        add("dismiss", "Drop a held report. Book any trade in it with `correct` first");
    CLI::Option_group* which = dismiss.add_option_group("report");
    which->add_option("number", fields["number"], "As listed");
    which->add_option("--account", fields["account"], "All that name this account");
    which->require_option(1);
}

}  // namespace headroom::cli
