// The commands for the limits of groups, desks and the firm.
#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/receipt.h"
#include "cli/signature.h"
#include "config/terms.h"
#include "operate/credit.h"
#include "operate/credit_change.h"

namespace headroom::cli {
namespace {

using operate::Session;

struct CreditArguments {
    std::string cluster;
    int timeout_s = 10;
    std::string file;
    operate::Request request{"set-credit"};
};

Result<int> show(Session& session, CreditArguments& given) {
    return look_at_credit(session, given.timeout_s * 1s).map([](const CreditView& view) {
        fmt::print("{}", operate::describe(view));
        return 0;
    });
}

Result<int> set(Session& session, CreditArguments& given) {
    using Stage = operate::ChangeReport::Stage;
    std::string& who = given.request.fields["who"];
    who = signature(session.file(), who);
    given.request.paths["file"] = given.file;
    const auto done = change_credit(session, given.request, given.timeout_s * 1s);
    if (!done) return report_unsent(session, given.request.fields, done.error());
    for (const std::string& line : done->lines) fmt::print("{}\n", line);
    std::fflush(stdout);
    if (done->stage == Stage::unseconded) return failure("{}", operate::unseconded_refusal);
    if (done->stage == Stage::sent) return report(done->receipt);
    return failure("nothing was changed; if each line marked CHECK is right, add --confirm");
}

}  // namespace

void add_credit_commands(Commands& commands) {
    const auto given = std::make_shared<CreditArguments>();
    const auto add = [&](const char* name, const char* help, auto* run) -> CLI::App& {
        CLI::App& command = commands.add(name, help, [given, run] {
            return config::load(given->cluster)
                .and_then([](const config::ClusterFile& file) { return Session::open(file); })
                .and_then([&](Session session) {
                    return config::check_welcome(session.file(), session.client()).and_then([&] {
                        return run(session, *given);
                    });
                });
        });
        add_cluster_option(command, given->cluster);
        command.add_option("--timeout", given->timeout_s, "Seconds to wait for the ledger")
            ->check(CLI::Range(1, 3600));
        return command;
    };
    add("credit", "Show the limits of groups, desks and the firm, and their use", show);
    CLI::App& command = add("set-credit", "Set the limits of groups, desks and the firm", set);
    command.add_option("file", given->file, "CSV: name, level, parent, margin, daily_value")
        ->required();
    const auto add_field = [&](const std::string& name, const char* help) {
        const auto take = [given, name](const std::string& value) {
            given->request.fields[name] = value;
        };
        return command.add_option_function<std::string>("--" + name, take, help);
    };
    add_field("why", "The reason, for the record")->required();
    add_field("who", "Who decided it; by default, your login name");
    add_field("id", "Repeat the command with this id; it takes effect once");
    command.add_flag_callback(
        "--confirm", [given] { given->request.fields["confirm"] = "true"; },
        "Go ahead despite the lines marked CHECK");
}

}  // namespace headroom::cli
