// The commands that change contracts and books while the cluster runs.
#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/receipt.h"
#include "cli/signature.h"
#include "client/names.h"
#include "config/terms.h"
#include "csv/reference_files.h"
#include "operate/plans.h"
#include "operate/request.h"
#include "operate/words.h"

namespace headroom::cli {
namespace {

using operate::Plan;
using operate::Planner;
using operate::Session;

struct Arguments {
    std::string cluster;
    int timeout_s = 10;
    std::string who, why, id;
    std::string path, date, account, seller, symbol, ratio, price;
    Quantity lots = 0;
    bool applies = true;
};

struct Change {
    std::string words;  // For the record. A repeat must have the same.
    std::function<Result<Plan>(Planner&)> plan;
    std::string once_a_night;  // If set, no other change that night may have words that start so.
};

Result<> check_once_a_night(const Session& session, const Change& change) {
    const Command* earlier = nullptr;
    for (const Command* each : session.actions()) {
        if (each->kind == CommandKind::open_day) earlier = nullptr;
        if (each->kind == CommandKind::revise && each->desk.starts_with(change.once_a_night)) {
            earlier = each;
        }
    }
    if (change.once_a_night.empty() || earlier == nullptr) return {};
    return failure("'{}' has been done since the day was closed", earlier->desk);
}

Result<Session> connect(const Arguments& arguments) {
    auto session = config::load(arguments.cluster).and_then([](const config::ClusterFile& file) {
        return Session::open(file);
    });
    if (!session) return session;
    return config::check_welcome(session->file(), session->client()).map([&] {
        return std::move(*session);
    });
}

Result<int> carry_out(const Arguments& arguments, const Change& change) {
    const Duration timeout = arguments.timeout_s * 1s;
    auto session = connect(arguments);
    if (!session) return tl::unexpected(session.error());
    // It has the fields that every action has, and no others.
    operate::Request notes{
        "close-day", {{"who", signature(session->file(), arguments.who)}, {"why", arguments.why}}};
    if (!arguments.id.empty()) notes.fields["id"] = arguments.id;
    auto command = operate::command_of(*session, notes, timeout);
    if (!command) return tl::unexpected(command.error());
    command->kind = CommandKind::revise;
    command->desk = change.words;

    if (!arguments.id.empty() || !change.once_a_night.empty()) {
        if (auto known = session->refresh_every_shard(timeout); !known) {
            return tl::unexpected(known.error());
        }
    }
    const auto is_same = [&](const Command* each) { return each->id == command->id; };
    if (std::ranges::none_of(session->actions(), is_same)) {
        Planner planner(*session, timeout);
        auto plan =
            check_once_a_night(*session, change).and_then([&] { return change.plan(planner); });
        if (!plan) return tl::unexpected(plan.error());
        for (const std::string& line : plan->differences) fmt::print("{}\n", line);
        if (plan->differences.empty()) fmt::print("no differences\n");
        if (plan->differences.empty() && plan->revision.starts_day == 0) return 0;
        const auto ended =
            arguments.applies ? planner.end_outdated_orders(plan->revision) : Result<>{};
        if (!ended) return tl::unexpected(ended.error());
        command->revision = {std::move(plan->revision)};
    }
    if (!arguments.applies) {
        fmt::print("nothing was changed; add --apply to load it\n");
        return 0;
    }
    return report(
        session->submit({.command = std::move(*command)}, timeout, !arguments.id.empty()));
}

Result<Price> price_in(const Arguments& arguments) {
    const auto micros = client::parse_decimal(arguments.price);
    if (!micros || std::abs(to_double(Price{*micros})) > 1e9) {
        return failure("a price is within 1e9, with at most six decimals, not '{}'",
                       arguments.price);
    }
    return Price{*micros};
}

Result<Change> load(const Arguments& given) {
    const auto date = parse_date(given.date);
    if (!date) return failure("a date is written like 2027-03-19, not '{}'", given.date);
    return Change{"load the start of " + given.date,
                  [=](Planner& planner) { return planner.load(given.path, *date); }};
}

Result<Change> risk_terms(const Arguments& given) {
    return Change{"set scan ranges and volatilities",
                  [=](Planner& planner) { return planner.risk_terms(given.path); }};
}

Result<Change> split(const Arguments& given) {
    const std::string_view ratio = given.ratio;
    const std::size_t colon = ratio.find(':');
    const auto after = parse_number<std::uint32_t>(ratio.substr(0, colon));
    const auto before = parse_number<std::uint32_t>(ratio.substr(colon + 1));
    if (colon == std::string_view::npos || !after || !before) {
        return failure("a ratio is NEW:OLD, such as 2:1, not '{}'", ratio);
    }
    return price_in(given).map([&](Price price) {
        return Change{
            fmt::format("split {} {} at {}", given.symbol, ratio, given.price),
            [=](Planner& planner) { return planner.split(given.symbol, *after, *before, price); },
            fmt::format("split {} ", given.symbol)};
    });
}

Result<Change> delist(const Arguments& given) {
    return price_in(given).map([&](Price price) {
        return Change{fmt::format("delist {} at {}", given.symbol, given.price),
                      [=](Planner& planner) { return planner.delist(given.symbol, price); }};
    });
}

Result<Change> correct(const Arguments& given) {
    return price_in(given).map([&](Price price) {
        return Change{fmt::format("correct {} by {:+} {} at {}", given.account, given.lots,
                                  given.symbol, given.price),
                      [=](Planner& planner) {
                          return planner.trade(given.account, {}, given.symbol, given.lots, price);
                      }};
    });
}

Result<Change> move_position(const Arguments& given) {
    return price_in(given).map([&](Price price) {
        return Change{fmt::format("move {} {} from {} to {} at {}", given.lots, given.symbol,
                                  given.seller, given.account, given.price),
                      [=](Planner& planner) {
                          return planner.trade(given.account, given.seller, given.symbol,
                                               given.lots, price);
                      }};
    });
}

template <bool Closed>
Result<Change> set_closed(const Arguments& given) {
    return Change{fmt::format("{} the account {}", Closed ? "close" : "reopen", given.account),
                  [=](Planner& planner) { return planner.set_closed(given.account, Closed); }};
}

Result<int> write_snapshot(const Arguments& arguments) {
    auto session = connect(arguments);
    if (!session) return tl::unexpected(session.error());
    if (std::error_code error; !std::filesystem::is_empty(arguments.path, error) && !error) {
        return failure("{} exists, and is not an empty folder", arguments.path);
    }
    return Planner(*session, arguments.timeout_s * 1s).snapshot().and_then([&](const auto& stated) {
        return csv::write_reference(stated, arguments.path, /*keeps_ids=*/false).map([&] {
            fmt::print("wrote {} instruments and {} accounts to {}\n", stated.instruments().size(),
                       stated.accounts().size(), arguments.path);
            return 0;
        });
    });
}

CLI::App& add_connected(Commands& commands, Arguments& given, const char* name, const char* help,
                        Commands::Action action) {
    CLI::App& command = commands.add(name, help, std::move(action));
    add_cluster_option(command, given.cluster);
    command.add_option("--timeout", given.timeout_s, "Seconds to wait for the ledger")
        ->check(CLI::Range(1, 3600))
        ->capture_default_str();
    return command;
}

struct Adder {
    Commands& commands;

    // Gives the subcommand, and where its arguments go.
    std::pair<CLI::App&, Arguments&> operator()(const char* name, const char* help,
                                                Result<Change> (*change)(const Arguments&)) const {
        const auto given = std::make_shared<Arguments>();
        CLI::App& command = add_connected(commands, *given, name, help, [=] {
            return change(*given).and_then(
                [&](const Change& each) { return carry_out(*given, each); });
        });
        command.add_option("--why", given->why, "The reason, for the record")->required();
        command.add_option("--who", given->who, "Who decided it; by default, your login name");
        command.add_option("--id", given->id,
                           "Repeat the command with this id; it takes effect once");
        return {command, *given};
    }
};

void add_trade_options(CLI::App& command, Arguments& given) {
    command.add_option("symbol", given.symbol)->required();
    command.add_option("quantity", given.lots, "In lots; negative for a short")->required();
    command.add_option("--price", given.price, "What is paid for a unit; may be 0")->required();
}

void add_position_commands(const Adder& add) {
    auto [correction, corrected] = add("correct", "Add lots to a position, or take some", correct);
    correction.add_option("account", corrected.account)->required();
    add_trade_options(correction, corrected);
    auto [move, moved] = add("move-position", "Move lots between two accounts", move_position);
    move.add_option("from", moved.seller)->required();
    move.add_option("to", moved.account)->required();
    add_trade_options(move, moved);
    auto [closing, closed] =
        add("close-account", "Stop an account that has no positions for good", set_closed<true>);
    closing.add_option("account", closed.account)->required();
    auto [reopening, reopened] = add("reopen-account", "Undo close-account", set_closed<false>);
    reopening.add_option("account", reopened.account)->required();
}

}  // namespace

void add_revise_commands(Commands& commands) {
    const Adder add{commands};
    auto [loading, loaded] = add("load", "Compare or load a clearer's start-of-day files", load);
    loading.add_option("folder", loaded.path, "With the three reference files")->required();
    loading.add_option("--date", loaded.date, "The day that they start: 2027-03-19")->required();
    loaded.applies = false;
    loading.add_flag("--apply", loaded.applies, "Without it, the differences are only shown");

    const auto snapshot = std::make_shared<Arguments>();
    add_connected(commands, *snapshot, "snapshot",
                  "Write contracts and books in the form of a load",
                  [=] { return write_snapshot(*snapshot); })
        .add_option("folder", snapshot->path, "A new or empty one")
        ->required();

    auto [terms, termed] = add("risk-terms", "Set scan ranges and volatilities", risk_terms);
    terms.add_option("file", termed.path, "CSV: symbol, scan_range, volatility")->required();

    auto [splitting, halved] = add("split", "Split a stock, and adjust its options", split);
    splitting.add_option("symbol", halved.symbol)->required();
    splitting.add_option("ratio", halved.ratio, "NEW:OLD, such as 2:1 or 1:10")->required();
    splitting.add_option("--price", halved.price, "Its last price before the split")->required();

    auto [delisting, delisted] = add("delist", "End a stock or future, and its options", delist);
    delisting.add_option("symbol", delisted.symbol)->required();
    delisting.add_option("--price", delisted.price, "Positions are paid out at it")->required();
    add_position_commands(add);
}

}  // namespace headroom::cli
