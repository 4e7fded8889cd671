// The risk desk's commands.
#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/receipt.h"
#include "cli/signature.h"
#include "client/names.h"
#include "config/faulty_file.h"
#include "config/terms.h"
#include "console/tokens.h"
#include "operate/archive.h"
#include "operate/explain.h"
#include "operate/export.h"
#include "operate/locates.h"
#include "operate/moves.h"
#include "operate/request.h"
#include "operate/shadow_report.h"
#include "operate/stream.h"
#include "operate/terms_file.h"
#include "operate/terms_words.h"
#include "operate/words.h"

namespace headroom::cli {
namespace {

using operate::Session;

struct OperateArguments {
    std::string cluster;
    int timeout_s = 10;
    std::map<std::string, std::string> fields;
    csv::ReferenceFiles files;
    std::string subject;
    std::vector<std::string> names;
    std::uint32_t shard = 0;
    bool takes_fair_share = false;
    bool as_operator = false;
    bool deletes = false;
    bool is_cl_ord_id = false;

    [[nodiscard]] Duration timeout() const { return timeout_s * 1s; }
};

using Run = std::function<Result<int>(Session&, OperateArguments&)>;

void sign(const Session& session, OperateArguments& arguments) {
    std::string& who = arguments.fields["who"];
    who = signature(session.file(), who);
}

int print(const std::string& text) {
    fmt::print("{}", text);
    return 0;
}

// These may be urgent. The reference files take seconds to read in a large firm, and an edit may
// have spoilt them, so the ledger is asked for any name.
bool needs_no_files(std::string_view command) {
    constexpr std::array commands{"kill",       "close-day", "restrict",       "controls",
                                  "cap",        "withdraw",  "confirm-prices", "limit-executions",
                                  "close-only", "set-terms"};
    return std::ranges::count(commands, command) != 0;
}

Result<Session> connect(const std::string& command, const OperateArguments& arguments) {
    const auto welcomed = [](Session session) {
        return config::check_welcome(session.file(), session.client()).map([&] {
            return std::move(session);
        });
    };
    std::string fault;
    const auto loaded = command == "kill" ? config::load_despite_faults(arguments.cluster, fault)
                                          : config::load(arguments.cluster);
    if (!fault.empty()) fmt::print(stderr, "warning: {}\n", fault);
    return loaded.and_then([&](const config::ClusterFile& file) {
        return (needs_no_files(command) ? Session::open_without_reference(file)
                                        : Session::open(file))
            .and_then(welcomed);
    });
}

// Adds subcommands that talk to a cluster. They share one Arguments, as only one of them runs.
Result<int> give(Session& session, const operate::Request& request, Duration timeout) {
    const auto receipt = perform(session, request, timeout);
    return receipt ? report(*receipt) : report_unsent(session, request.fields, receipt.error());
}

class Builder {
public:
    explicit Builder(Commands& commands) : commands_(commands) {}

    OperateArguments& arguments() { return *arguments_; }

    CLI::App& add(const std::string& name, const std::string& help, const Run& run,
                  CLI::App* parent = nullptr) {
        const auto action = [arguments = arguments_, run, name] {
            return connect(name, *arguments).and_then([&](Session session) {
                auto code = run(session, *arguments);
                if (session.losses() != 0) {
                    fmt::print(
                        stderr,
                        "warning: this leaves out old records that no keeper or archiver has{}\n",
                        arguments->fields.contains("id")
                            ? ", so an id that is only there counts as new"
                            : "");
                }
                return code;
            });
        };
        CLI::App& command = parent != nullptr ? commands_.add(*parent, name, help, action)
                                              : commands_.add(name, help, action);
        add_cluster_option(command, arguments_->cluster);
        command.add_option("--timeout", arguments_->timeout_s, "Seconds to wait for the ledger")
            ->check(CLI::Range(1, 3600))
            ->capture_default_str();
        return command;
    }

    // A subcommand that is the operate::Request of the same name, with these positional fields.
    CLI::App& add_action(const std::string& name, const std::string& help,
                         const std::vector<std::pair<std::string, std::string>>& positionals) {
        CLI::App& command = add(name, help, [name](Session& session, OperateArguments& arguments) {
            sign(session, arguments);
            return give(session, {name, arguments.fields}, arguments.timeout());
        });
        for (const auto& [field, about] : positionals) add_field(command, field, about)->required();
        add_notes(command);
        add_field(command, "--id", "Repeat the command with this id; it takes effect once");
        return command;
    }

    void add_notes(CLI::App& command) {
        add_field(command, "--why", "The reason, for the record")->required();
        add_field(command, "--who", "Who decided it; by default, your login name");
    }

    CLI::Option* add_field(CLI::App& command, const std::string& option, const std::string& help) {
        const auto set = [arguments = arguments_, field = field_of(option)](
                             const std::string& value) { arguments->fields[field] = value; };
        return command.add_option_function<std::string>(option, set, help);
    }

    void add_switch(CLI::App& command, const std::string& option, const std::string& help) {
        command.add_flag_callback(
            option,
            [arguments = arguments_, option] { arguments->fields[field_of(option)] = "true"; },
            help);
    }

private:
    static std::string field_of(const std::string& option) {
        std::string field = option.substr(option.find_first_not_of('-'));
        std::replace(field.begin(), field.end(), '-', '_');
        return field;
    }

    Commands& commands_;
    std::shared_ptr<OperateArguments> arguments_ = std::make_shared<OperateArguments>();
};

Result<int> run_import(Session& session, OperateArguments& arguments) {
    sign(session, arguments);
    return import_files(session, arguments.files, arguments.fields["who"], arguments.fields["why"],
                        arguments.timeout())
        .and_then(report);
}

Result<int> run_account(Session& session, OperateArguments& arguments) {
    return report_on(session, arguments.subject, arguments.timeout()).map([&](const auto& report) {
        return print(operate::describe(report, *session.reference()));
    });
}

Result<int> run_what_if(Session& session, OperateArguments& arguments) {
    return what_if(session, arguments.fields, arguments.timeout()).map([](const auto& figures) {
        return print(operate::describe(figures));
    });
}

Result<int> run_actions(Session& session, OperateArguments& arguments) {
    return session.learn_every_action(arguments.timeout()).map([&] {
        constexpr std::string_view row = "{:<27}  {:<16}  {:<12}  {:<40}  {}\n";
        fmt::print(row, "WHEN", "ID", "WHO", "WHAT", "WHY");
        for (const Command* command : session.actions()) {
            fmt::print(row, operate::time_text(command->wall_ns), operate::id_text(command->id),
                       command->who, operate::describe(*command, *session.reference()),
                       command->why);
        }
        return 0;
    });
}

Result<int> run_rules(Session& session, OperateArguments& arguments) {
    std::map<HaltRow, std::vector<std::uint32_t>> halts;  // With the shards that have each.
    std::map<AccountId, AccountNote> notes;
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
        const auto reply = session.look({.shard = shard}, arguments.timeout());
        if (!reply) return tl::unexpected(reply.error());
        const ShardView& view = reply->message;
        const Reference& reference = *session.reference();
        if (shard == 0) {
            fmt::print("day         {}, {}\n", view.day, view.day_closed != 0 ? "closed" : "open");
            if (reference.date() != Date::unknown)
                fmt::print("date        {}\n", date_text(reference.date()));
            fmt::print("controls    {}\n", operate::describe(view.controls));
            for (const TraderRow& trader : view.traders) {
                if (trader.executions_max != 0 || trader.latched != 0)
                    fmt::print("trader      {}\n", operate::describe(trader));
            }
            for (const InstrumentId id : view.restricted) {
                fmt::print(
                    "restricted  {}{}\n", operate::symbol_of(reference, id),
                    std::ranges::count(view.closable, id) != 0 ? ", except for closing" : "");
            }
        }
        const TermsList own = wire::decode<TermsList>(view.terms_by_hand).value_or(TermsList{});
        for (const TermsRow& row : own.rows) {
            if (shard != 0 && row.key.scope != Scope::account) continue;
            fmt::print("{:<11} {}\n", row.key.layer == Layer::controls ? "controls" : "terms",
                       operate::describe(row, own.desks, reference));
        }
        for (const HaltRow& halt : view.halts) halts[halt].push_back(shard);
        for (const AccountNote& note : view.notes) notes[note.account] = note;
    }
    for (const auto& [id, note] : notes) print(operate::describe(note, *session.reference()));
    for (const auto& [halt, shards] : halts) {
        const bool is_whole = halt.scope == Scope::account || shards.size() == session.shards();
        fmt::print("killed      {}{}\n", operate::describe(halt, *session.reference()),
                   is_whole
                       ? ""
                       : fmt::format(", but only on shard {}; give the last kill or revive again",
                                     fmt::join(shards, " and ")));
    }
    return 0;
}

Result<int> run_explain(Session& session, OperateArguments& arguments) {
    if (arguments.is_cl_ord_id) return explain_cl_ord_id(session, arguments.subject).map(print);
    return operate::explain_any_id(session, arguments.subject).map(print);
}

Result<int> run_archive(Session& session, OperateArguments& arguments) {
    using operate::Originals;
    return archive_to(session, arguments.subject,
                      arguments.deletes ? Originals::remove : Originals::keep)
        .map([&](std::uint64_t records) {
            return print(fmt::format("added {} records to {}\n", records, arguments.subject));
        });
}

Result<int> run_console(Session& session, OperateArguments& arguments) {
    if (auto here = console::check_is_consoles_machine(session.file()); !here)
        return tl::unexpected(here.error());
    const auto access = arguments.as_operator ? console::Access::operate : console::Access::read;
    const auto login = arguments.fields.find("login");
    const auto token = login == arguments.fields.end()
                           ? console::token_for(session.file(), access)
                           : console::token_of_login(session.file(), login->second);
    return token
        .and_then([&](const auto& text) { return console::sign_in_link(session.file(), text); })
        .map([](const std::string& link) { return print(link + "\n"); });
}

Result<int> run_stream(Session& session, OperateArguments& arguments) {
    using enum operate::Following;
    const bool ends = arguments.fields.erase("no_follow") != 0;
    return copy_stream(std::move(session), arguments.fields, arguments.subject,
                       ends ? to_the_present : for_ever)
        .map([] { return 0; });
}

Result<int> run_shadow_report(Session& session, OperateArguments& arguments) {
    return report_on_shadow(std::move(session), arguments.fields).map([](const auto& report) {
        print(report.text);
        return report.differences == 0 ? 0 : 3;
    });
}

Result<operate::MovePlan> plan_move(Session& session, const OperateArguments& arguments) {
    if (arguments.takes_fair_share != arguments.names.empty())
        return failure("name the accounts, or else give --fair-share");
    if (arguments.takes_fair_share)
        return operate::plan_fair_share(session, arguments.shard, arguments.timeout());
    if (auto fresh = session.refresh(arguments.timeout()); !fresh)
        return tl::unexpected(fresh.error());
    std::set<AccountId> ids;
    for (const std::string& name : arguments.names) {
        const auto id = session.reference()->find_account(name);
        if (!id) return failure("there is no account '{}'", name);
        ids.insert(*id);
    }
    return operate::MovePlan{arguments.shard, {ids.begin(), ids.end()}};
}

Result<int> run_move(Session& session, OperateArguments& arguments) {
    sign(session, arguments);
    operate::MoveOrder order{arguments.fields["who"], arguments.fields["why"], arguments.timeout(),
                             [](const std::string& line) {
                                 print(line + "\n");
                                 std::fflush(stdout);
                             }};
    const auto moved = plan_move(session, arguments).and_then([&](const auto& plan) {
        return operate::move_accounts(session, plan, order);
    });
    if (moved == 0U)
        return print(fmt::format("nothing needs to move to shard {}\n", arguments.shard));
    if (moved) return 0;
    if (!order.may_have_moved) return tl::unexpected(moved.error());
    fmt::print(stderr, "{}\n", moved.error());
    return 4;
}

void add_move(Builder& builder) {
    CLI::App& command =
        builder.add("move-accounts", "Move accounts to another shard, while they trade", run_move);
    command.add_option("accounts", builder.arguments().names, "Their names");
    command.add_option("--to", builder.arguments().shard, "The shard's number")->required();
    command.add_flag("--fair-share", builder.arguments().takes_fair_share,
                     "In place of names: as many as give it an equal share");
    builder.add_notes(command);
}

void add_readers(Builder& builder) {
    CLI::App& stream =
        builder.add("stream", "Print each decision and fill once, as lines of JSON", run_stream);
    builder.add_field(stream, "--from", "start (the default), now, or a cursor");
    builder.add_field(stream, "--only", "decisions or fills");
    builder.add_field(stream, "--part", "Such as 2/4: a share of the gateways and shards");
    builder.add_switch(stream, "--no-follow", "End once it has all that is saved now");
    stream.add_option("--to", builder.arguments().subject,
                      "Add to this file, and go on from its last cursor if it has one");
    CLI::App& shadow = builder.add(
        "shadow-report", "List where a shadow cluster and the old system differ; exit with 3 if so",
        run_shadow_report);
    builder.add_field(shadow, "answers", "The old system's: a CSV file of cl_ord_id and answer");
    builder.add_field(shadow, "--out", "Write every difference to this CSV file");
    builder.add_field(shadow, "--since", "Only orders from this time in UTC, such as 2027-03-19");
    builder.add_field(shadow, "--until", "Only those before it, such as 2027-03-19T21:00");
}

void add_until(Builder& builder, CLI::App& command) {
    builder.add_field(command, "--until", "When it goes back: close, or a time such as 20:30Z");
}

void add_terms_actions(Builder& builder) {
    CLI::App& controls =
        builder.add_action("controls", "Change the hard maximums named; 0 turns one off", {});
    CLI::App& terms = builder.add_action(
        "set-terms", "Change one row of the client terms; 0 takes a term away", {});
    for (CLI::App* command : {&controls, &terms}) {
        builder.add_field(*command, "--account", "For this account");
        builder.add_field(*command, "--desk", "For each account on this desk");
        builder.add_field(*command, "--symbol", "In this instrument");
        builder.add_field(*command, "--product", "In this stock or future, and its options");
        builder.add_field(*command, "--kind", "stock, future or option");
        builder.add_field(*command, "--quantity-max", "The greatest quantity of an order");
        builder.add_field(*command, "--value-max", "The greatest value of an order");
        builder.add_field(*command, "--position-max", "An account's lots of any one instrument");
        builder.add_field(*command, "--price-collar", "How far through the market, such as 0.05");
        builder.add_field(*command, "--duplicates-max", "Identical orders in a row");
        builder.add_field(*command, "--orders-per-s-max", "On one gateway, by account or --symbol");
        add_until(builder, *command);
    }
    builder.add_field(terms, "--trading", "yes, long-only, close-only or no");
    builder.add_field(terms, "--margin", "cash, a percentage such as 50%, portfolio or dvp");
    builder.add_field(terms, "--locates", "yes or no");
    builder.add_field(terms, "--daily-loss-max", "The loss that makes an account close-only");
    CLI::App& close_only =
        builder.add_action("close-only", "Let an account only close its positions",
                           {{"account", "The account's name"}});
    builder.add_switch(close_only, "--lift", "End that, also after a daily loss");
    add_until(builder, close_only);
}

Result<int> run_locates(Session& session, OperateArguments& arguments) {
    return operate::list_locates(session, arguments.timeout()).map([](const auto& all) {
        constexpr auto line = "{:<16} {:<12} {:>12} {:>12}\n";
        fmt::print(line, "ACCOUNT", "SYMBOL", "LOCATED", "SOLD");
        for (const auto& [account, symbol, located, sold] : all)
            fmt::print(line, account, symbol, located, sold);
        return 0;
    });
}

Result<int> run_load_locates(Session& session, OperateArguments& arguments) {
    sign(session, arguments);
    const operate::Request request{.action = "load-locates",
                                   .fields = arguments.fields,
                                   .paths = {{"file", arguments.subject}}};
    return give(session, request, arguments.timeout());
}

void add_locates(Builder& builder) {
    builder.add_action("locate", "Set how many shares an account may sell short today",
                       {{"account", "The account's name, or * for all"},
                        {"symbol", "The stock"},
                        {"shares", "The day's total, or any"}});
    CLI::App& load = builder.add("load-locates", "Set many locates at once", run_load_locates);
    load.add_option("file", builder.arguments().subject, "CSV: account, symbol, quantity")
        ->required();
    builder.add_notes(load);
    builder.add_field(load, "--id", "Repeat the command with this id; it takes effect once");
    builder.add("locates", "List the day's locates, and what is sold against them", run_locates);
}

void add_actions(Builder& builder) {
    const std::pair<std::string, std::string> account{"account", "The account's name"};
    const std::pair<std::string, std::string> scope{
        "scope", "trader, login, account, desk, gateway, venue or firm"};
    CLI::App& kill = builder.add_action(
        "kill", "Stop a trader, a login, an account, a desk, a gateway, a venue or the firm",
        {scope});
    CLI::App& revive = builder.add_action("revive", "Undo a kill of the same scope", {scope});
    for (CLI::App* command : {&kill, &revive})
        builder.add_field(*command, "target", "Its name or number; none for the firm");
    builder.add_switch(kill, "--cancel", "Also cancel its open orders");
    builder.add_switch(revive, "--confirm", "Go ahead though the kill's cancels may not be done");
    builder.add_action(
        "limit-executions", "Stop a trader after so many fills, until it is revived",
        {{"trader", "A person or an algorithm"}, {"executions_max", "In one day; 0 is no limit"}});
    builder.add_action("deposit", "Add cash to an account",
                       {account, {"amount", "Such as 2500.50"}});
    builder.add_switch(builder.add_action("withdraw", "Take cash from an account",
                                          {account, {"amount", "Such as 2500.50"}}),
                       "--confirm", "Go ahead though it is beyond the room");
    add_until(builder, builder.add_action("cap", "Cap an account's margin plus exposure",
                                          {account, {"amount", "The cap, or none"}}));
    builder.add_switch(builder.add_action("restrict", "Block orders in a symbol and its options",
                                          {{"symbol", "The symbol"}}),
                       "--allow-closing", "Let reduce-only orders pass");
    builder.add_action("unrestrict", "Allow a symbol again", {{"symbol", "The symbol"}});
    CLI::App& confirm = builder.add_action("confirm-prices", "Say that a sudden move is real", {});
    builder.add_field(confirm, "symbol", "With its options, unless --at is given; none for all");
    builder.add_field(confirm, "--at", "The price that you saw; no other is confirmed");
    builder.add_action("add-venue", "Let orders choose an exchange by this name",
                       {{"name", "Such as ARCX"}, {"exchange", "Such as exchange:1"}});
    builder.add_action("retire-exchange", "Stop waiting for an exchange that is gone for good",
                       {{"exchange", "Such as exchange:1"}});
    add_terms_actions(builder);
    add_locates(builder);
    builder.add_action("close-day", "Stop trading, and cancel all but good-till-cancelled orders",
                       {});
    CLI::App& open_day = builder.add_action("open-day", "Start the next trading day", {});
    builder.add_field(open_day, "--date", "Such as 2027-03-19; by default the next weekday");
    builder.add_switch(open_day, "--confirm", "Go ahead though the last day's orders may be open");

    csv::ReferenceFiles& files = builder.arguments().files;
    CLI::App& import =
        builder.add("import", "Add instruments and accounts, all or nothing", run_import);
    import.add_option("--instruments", files.instruments, "A CSV file of new instruments");
    import.add_option("--accounts", files.accounts, "A CSV file of new accounts");
    import.add_option("--positions", files.positions, "A CSV file of those accounts' positions");
    builder.add_notes(import);
}

}  // namespace

void add_operate_commands(Commands& commands) {
    Builder builder(commands);
    add_actions(builder);
    add_move(builder);
    add_readers(builder);
    std::string& subject = builder.arguments().subject;
    builder
        .add("account", "Show an account's equity, margin, room, positions and orders", run_account)
        .add_option("name", subject)
        ->required();
    CLI::App& what_if = builder.add(
        "what-if", "Show an account after an order or a move, and the largest order that fits",
        run_what_if);
    builder.add_field(what_if, "account", "The account's name")->required();
    builder.add_field(what_if, "side", "buy or sell");
    builder.add_field(what_if, "symbol", "The order's symbol");
    builder.add_field(what_if, "quantity",
                      "The order's lots; by default, the most that are sure to pass");
    builder.add_field(what_if, "--price", "What it fills at; by default, the market");
    builder.add_field(what_if, "--move", "A fraction, such as -0.05");
    builder.add_field(what_if, "--underlying", "The only one that moves; by default, all do");
    builder.add("rules", "Show the day, controls, restrictions, caps and kill switches", run_rules);
    builder.add("actions", "List every operator action, with who, when and why", run_actions);
    CLI::App& explain =
        builder.add("explain", "Say why an order was approved or denied", run_explain);
    explain
        .add_option("order", subject,
                    "Its id or token, or a ClOrdID, OrderID or ExecID of its venue")
        ->required();
    explain.add_flag("--cl-ord-id", builder.arguments().is_cl_ord_id,
                     "It is a FIX ClOrdID instead; run this on its gateway's machine");

    CLI::App& exports = commands.add("export", "Write records to a CSV file", {});
    const auto add_export = [&](const char* name, const char* help, auto* write) {
        const auto run = [write](Session& session, OperateArguments& arguments) {
            return write(session, arguments.subject).map([&](std::uint64_t rows) {
                return print(fmt::format("wrote {} rows to {}\n", rows, arguments.subject));
            });
        };
        builder.add(name, help, run, &exports)
            .add_option("file", subject, "Compressed if it ends in .zst")
            ->required();
    };
    add_export("approvals", "Every approval, once for each token", operate::export_approvals);
    add_export("fills", "Every fill, once", operate::export_fills);
    add_export("positions", "Every account's present positions", operate::export_positions);
    add_export("terms", "The client terms, as `headroom terms` reads them", operate::export_terms);
    CLI::App& archive =
        builder.add("archive", "Copy the gateways' records to a folder, as CSV", run_archive);
    archive.add_option("folder", subject)->required();
    archive.add_flag("--delete", builder.arguments().deletes, "Also delete them from the keepers");
    builder.add(
        "trim", "Archive all that is saved now, and free the keepers' disks",
        [](Session& session, OperateArguments&) {
            return operate::trim(session).map([] { return print("archived and trimmed\n"); });
        });
    CLI::App& console =
        builder.add("console", "Print a link that signs in to the web console", run_console);
    builder.add_field(console, "--login", "As this operator, whose login is made if it is new");
    console.add_flag("--operator", builder.arguments().as_operator,
                     "With the right to act, not only to look");
}

}  // namespace headroom::cli
