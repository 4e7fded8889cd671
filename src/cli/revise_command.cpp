// The commands that change contracts and books while the cluster runs.
#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/receipt.h"
#include "cli/signature.h"
#include "config/terms.h"
#include "csv/reference_files.h"
#include "disk/folders.h"
#include "fix_venue/as_of.h"
#include "operate/adapters.h"
#include "operate/changes.h"
#include "operate/plans.h"
#include "runtime/clock.h"

namespace headroom::cli {
namespace {

using operate::Planner;
using operate::Session;

struct ReviseArguments {
    std::string cluster;
    int timeout_s = 10;
    operate::Request request;
    std::string path;  // Of a snapshot.
};

Result<Session> connect(const ReviseArguments& arguments) {
    auto session = config::load(arguments.cluster).and_then([](const config::ClusterFile& file) {
        return Session::open(file);
    });
    if (!session) return session;
    return config::check_welcome(session->file(), session->client()).map([&] {
        return std::move(*session);
    });
}

Result<int> carry_out(ReviseArguments arguments) {
    using Stage = operate::ChangeReport::Stage;
    auto session = connect(arguments);
    if (!session) return tl::unexpected(session.error());
    std::string& who = arguments.request.fields["who"];
    who = signature(session->file(), who);
    const auto done = perform_change(*session, arguments.request, arguments.timeout_s * 1s);
    if (!done) return report_unsent(*session, arguments.request.fields, done.error());
    for (const std::string& line : done->lines) fmt::print("{}\n", line);
    std::fflush(stdout);
    if (done->stage == Stage::unconfirmed) {
        return failure("nothing was changed; if each line marked CHECK is right, add --confirm");
    }
    if (done->stage == Stage::unseconded) return failure("{}", operate::unseconded_refusal);
    if (done->stage == Stage::shown)
        fmt::print("nothing was changed{}\n",
                   arguments.request.action == "load" ? "; add --apply to load it" : "");
    return done->stage == Stage::sent ? report(done->receipt) : 0;
}

Result<int> write_snapshot(const ReviseArguments& arguments) {
    auto session = connect(arguments);
    if (!session) return tl::unexpected(session.error());
    if (std::error_code error; !std::filesystem::is_empty(arguments.path, error) && !error) {
        return failure("{} exists, and is not an empty folder", arguments.path);
    }
    return Planner(*session, arguments.timeout_s * 1s).snapshot().and_then([&](const auto& stated) {
        return disk::create_folder(arguments.path)
            .and_then([&] {
                return csv::write_reference(stated, arguments.path, /*keeps_ids=*/false,
                                            operate::marks_of_last_day(stated));
            })
            .and_then([&] {
                const bool has_venue = operate::find_adapters(session->file(), {}).has_value();
                return has_venue
                           ? fix_venue::write_as_of(arguments.path, runtime::wall_ns() * 1ns / 1s)
                           : Result<>{};
            })
            .and_then([&] { return disk::sync_folder(arguments.path); })
            .map([&] {
                fmt::print("wrote {} instruments and {} accounts to {}\n",
                           stated.instruments().size(), stated.accounts().size(), arguments.path);
                return 0;
            });
    });
}

CLI::App& add_connected(Commands& commands, ReviseArguments& given, const char* name,
                        const char* help, Commands::Action action) {
    CLI::App& command = commands.add(name, help, std::move(action));
    add_cluster_option(command, given.cluster);
    command.add_option("--timeout", given.timeout_s, "Seconds to wait for the ledger")
        ->check(CLI::Range(1, 3600))
        ->capture_default_str();
    return command;
}

// The subcommand that is the operate::Request of the same name. Its options are the fields.
class Subcommand {
public:
    Subcommand(Commands& commands, const char* name, const char* help)
        : command_(add_connected(commands, *given_, name, help,
                                 [given = given_] { return carry_out(*given); })) {
        given_->request.action = name;
        needs("--why", "The reason, for the record");
        option("--who", "Who decided it; by default, your login name");
        option("--id", "Repeat the command with this id; it takes effect once");
        flag("--confirm", "Go ahead despite the lines marked CHECK");
    }

    Subcommand& needs(const std::string& name, const char* help = "") {
        option(name, help)->required();
        return *this;
    }

    Subcommand& reads(const std::string& name, const char* help) {
        const auto set = [given = given_, name](const std::string& path) {
            given->request.paths[name] = path;
        };
        command_.add_option_function<std::string>(name, set, help)->required();
        return *this;
    }

    Subcommand& flag(const std::string& name, const char* help) {
        command_.add_flag_callback(
            name, [given = given_, name] { given->request.fields[field_of(name)] = "true"; }, help);
        return *this;
    }

    void compares() {
        command_.add_flag_callback(
            "--compare", [given = given_] { given->request.fields["apply"] = "false"; },
            "Only show the differences");
    }

    void trades() {
        needs("symbol").needs("quantity", "In lots; negative for a short");
        needs("--price", "What is paid for a unit; may be 0");
    }

private:
    static std::string field_of(const std::string& name) {
        return name.substr(name.find_first_not_of('-'));
    }

    CLI::Option* option(const std::string& name, const char* help) {
        const auto set = [given = given_, name](const std::string& value) {
            given->request.fields[field_of(name)] = value;
        };
        return command_.add_option_function<std::string>(name, set, help);
    }

    std::shared_ptr<ReviseArguments> given_ = std::make_shared<ReviseArguments>();
    CLI::App& command_;
};

}  // namespace

void add_revise_commands(Commands& commands) {
    const auto add = [&](const char* name, const char* help) {
        return Subcommand(commands, name, help);
    };
    add("load", "Compare or load a clearer's start-of-day files")
        .reads("folder", "With the three reference files")
        .needs("--date", "The day that they start: 2027-03-19")
        .flag("--apply", "Without it, the differences are only shown");

    const auto snapshot = std::make_shared<ReviseArguments>();
    add_connected(commands, *snapshot, "snapshot",
                  "Write contracts and books in the form of a load",
                  [=] { return write_snapshot(*snapshot); })
        .add_option("folder", snapshot->path, "A new or empty one")
        ->required();

    add("risk-terms", "Set scan ranges and volatilities")
        .reads("file", "CSV: symbol, scan_range, volatility");
    add("terms", "Set every client's terms from one file")
        .reads("file", "CSV: level, name, and the terms; it replaces the last")
        .compares();
    add("split", "Split a stock, and adjust its options")
        .needs("symbol")
        .needs("ratio", "NEW:OLD, such as 2:1 or 1:10")
        .needs("--price", "Its last price before the split");
    add("rename", "Give an instrument a new symbol").needs("symbol").needs("new_symbol");
    add("delist", "End a stock or future, and its options")
        .needs("symbol")
        .needs("--price", "Positions are paid out at it");
    add("expire", "Pay out what expired at this morning's prices")
        .needs("symbol", "The underlying, or one option")
        .needs("--price", "The underlying's settlement price");
    add("correct", "Add lots to a position, or take some")
        .flag("--uncounted", "It uses no daily value or locate, as it is no new trade")
        .needs("account")
        .trades();
    add("move-position", "Move lots between two accounts").needs("from").needs("to").trades();
    add("exercise", "Book an option's early exercise")
        .needs("account")
        .needs("symbol")
        .needs("quantity", "Negative for an assignment");
    add("close-account", "Stop an account that has no positions for good").needs("account");
    add("reopen-account", "Undo close-account").needs("account");
}

}  // namespace headroom::cli
