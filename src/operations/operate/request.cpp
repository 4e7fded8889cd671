#include "operate/request.h"

#include <random>

#include "base/parse.h"
#include "client/names.h"
#include "operate/plans.h"
#include "operate/words.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

constexpr std::int64_t one = 1'000'000;

// Takes each field once. The first error sticks, as in csv::Reader.
class Fields {
public:
    explicit Fields(std::map<std::string, std::string> fields) : fields_(std::move(fields)) {}

    [[nodiscard]] bool has(const std::string& name) const { return fields_.contains(name); }
    std::string text(const std::string& name) {
        auto field = fields_.extract(name);
        if (field && !field.mapped().empty()) return std::move(field.mapped());
        fail(fmt::format("'{}' is missing", name));
        return {};
    }
    std::int64_t micros(const std::string& name, std::int64_t max) {
        const std::string value = text(name);
        const std::int64_t micros = client::parse_decimal(value).value_or(-1);
        if (micros >= 0 && micros <= max) return micros;
        fail(fmt::format("'{}' must be a number from 0 to {} with at most six decimals, not '{}'",
                         name, client::decimal_of(max), value));
        return 0;
    }
    std::uint32_t count(const std::string& name, std::int64_t max) {
        const std::int64_t value = micros(name, max * one);
        if (value % one != 0) fail(fmt::format("'{}' must be a whole number", name));
        return static_cast<std::uint32_t>(value / one);
    }
    bool flag(const std::string& name) {
        const std::string value = has(name) ? text(name) : "false";
        if (value != "true" && value != "false")
            fail(fmt::format("'{}' must be true or false", name));
        return value == "true";
    }
    bool take_if(const std::string& name, std::string_view word) {
        return has(name) && fields_[name] == word && fields_.erase(name) != 0;
    }
    void fail(const std::string& cause) {
        if (status_) status_ = failure("{}", cause);
    }
    Result<> finish() {
        if (!fields_.empty())
            fail(fmt::format("'{}' does not belong here", fields_.begin()->first));
        return status_;
    }

private:
    std::map<std::string, std::string> fields_;
    Result<> status_;
};

Command new_command(std::string who, std::string why) {
    std::random_device device;
    return {.id = std::uniform_int_distribution<std::uint64_t>()(device),
            .who = std::move(who),
            .why = std::move(why),
            .wall_ns = runtime::wall_ns()};
}

std::uint64_t read_id(Fields& fields) {
    const auto id = parse_number<std::uint64_t>(fields.text("id"), 16);
    if (!id) fields.fail("'id' must be at most 16 hexadecimal digits");
    return id.value_or(0);
}

std::uint32_t read_account(Fields& fields, const std::string& field, const Reference& reference) {
    const std::string name = fields.text(field);
    const auto account = reference.find_account(name);
    if (!account) fields.fail(fmt::format("there is no account '{}'", name));
    return raw(account.value_or(AccountId{}));
}

void read_halt(Fields& fields, const Reference& reference, Command& command) {
    const std::string scope = fields.text("scope");
    const auto* found = std::find(scope_names.begin(), scope_names.end(), scope);
    if (found == scope_names.end())
        return fields.fail("'scope' must be account, desk, gateway or firm");
    command.scope = static_cast<Scope>(found - scope_names.begin());
    if (command.scope == Scope::account) command.target = read_account(fields, "target", reference);
    if (command.scope == Scope::desk) command.desk = fields.text("target");
    if (command.scope == Scope::gateway) command.target = fields.count("target", gateways_max - 1);
    if (command.kind == CommandKind::kill) command.flag = fields.flag("cancel");
}

Controls read_controls(Fields& fields, Controls controls) {
    constexpr std::int64_t count_max = 1'000'000'000;
    if (fields.has("quantity_max"))
        controls.quantity_max = fields.count("quantity_max", order_quantity_max);
    if (fields.has("value_max"))
        controls.value_max = {fields.micros("value_max", money_max.micros)};
    if (fields.has("price_collar"))
        controls.price_collar = static_cast<double>(fields.micros("price_collar", one)) / one;
    if (fields.has("duplicates_max"))
        controls.duplicates_max = fields.count("duplicates_max", count_max);
    if (fields.has("orders_per_s_max"))
        controls.orders_per_s_max = fields.count("orders_per_s_max", count_max);
    return controls;
}

}  // namespace

Result<Command> command_of(Request request, const Reference& reference, const Controls& controls) {
    Fields fields(std::move(request.fields));
    std::string who = fields.text("who");
    Command command = new_command(std::move(who), fields.text("why"));
    if (fields.has("id")) command.id = read_id(fields);
    const std::string& action = request.action;
    if (action == "kill" || action == "revive") {
        command.kind = action == "kill" ? CommandKind::kill : CommandKind::revive;
        read_halt(fields, reference, command);
    } else if (action == "deposit" || action == "withdraw") {
        command.kind = CommandKind::transfer;
        command.target = read_account(fields, "account", reference);
        command.amount = {fields.micros("amount", money_max.micros) *
                          (action == "deposit" ? 1 : -1)};
    } else if (action == "cap") {
        command.kind = CommandKind::cap_limit;
        command.target = read_account(fields, "account", reference);
        const bool lifts = fields.take_if("amount", "none");
        command.amount = lifts ? money_max : Money{fields.micros("amount", money_max.micros)};
    } else if (action == "restrict" || action == "unrestrict") {
        const std::string symbol = fields.text("symbol");
        const auto instrument = reference.find_instrument(symbol);
        if (!instrument) fields.fail(fmt::format("there is no symbol '{}'", symbol));
        command.kind = CommandKind::restrict;
        command.target = raw(instrument.value_or(InstrumentId{}));
        command.flag = action == "restrict";
    } else if (action == "controls") {
        command.kind = CommandKind::set_controls;
        command.controls = read_controls(fields, controls);
    } else if (action == "close-day" || action == "open-day") {
        command.kind = action == "open-day" ? CommandKind::open_day : CommandKind::close_day;
        if (action == "open-day" && fields.has("date") && !parse_date(fields.text("date")))
            fields.fail("'date' must be written like 2027-03-19");
    } else {
        return failure("there is no action '{}'", action);
    }
    return fields.finish().map([&] { return std::move(command); });
}

Result<Receipt> perform(Session& session, const Request& request, Duration timeout) {
    const auto parse = [&] {
        return command_of(request, *session.reference(), session.controls());
    };
    // Shard 0 is asked only if need be, so that a kill works while it has no leader.
    auto command = parse();
    if (!command || command->kind == CommandKind::set_controls)
        command = session.refresh(timeout).and_then(parse);
    if (!command) return tl::unexpected(command.error());
    if (command->kind == CommandKind::open_day) {
        const auto date = request.fields.find("date");
        const auto dated = add_next_day(
            session, *command,
            date == request.fields.end() ? std::nullopt : parse_date(date->second), timeout);
        if (!dated) return tl::unexpected(dated.error());
    }
    // A mistyped number would otherwise be reported as a gateway stopped.
    if (command->kind == CommandKind::kill && command->scope == Scope::gateway &&
        command->target >= session.file().count(Role::gateway)) {
        return failure("{} has no gateway {}", session.file().path.string(), command->target);
    }
    return session.submit({.command = std::move(*command)}, timeout, request.fields.contains("id"));
}

Result<Receipt> import_files(Session& session, const csv::ReferenceFiles& files,
                             const std::string& who, const std::string& why, Duration timeout) {
    if (auto fresh = session.refresh(timeout); !fresh) return tl::unexpected(fresh.error());
    const auto base = session.reference();
    const auto all = csv::extend_reference(*base, files, session.file().reference_folder);
    if (!all) return tl::unexpected(all.error());

    Command instruments = new_command(who, why);
    instruments.kind = CommandKind::add_instruments;
    instruments.target = static_cast<std::uint32_t>(base->instruments().size());
    instruments.instruments.assign(all->instruments().begin() + instruments.target,
                                   all->instruments().end());
    Command accounts = new_command(who, why);
    accounts.kind = CommandKind::add_accounts;
    accounts.target = static_cast<std::uint32_t>(base->accounts().size());
    accounts.accounts.assign(all->accounts().begin() + accounts.target, all->accounts().end());

    std::vector<Command> commands;
    if (!instruments.instruments.empty()) commands.push_back(std::move(instruments));
    if (!accounts.accounts.empty()) commands.push_back(std::move(accounts));
    if (commands.empty()) return failure("there are no accounts or instruments to import");
    return session.submit(
        {.command = commands.back(), .before = {commands.begin(), commands.end() - 1}}, timeout);
}

Result<AccountDetail> account_named(Session& session, const std::string& name, Duration timeout) {
    if (auto fresh = session.refresh(timeout); !fresh) return tl::unexpected(fresh.error());
    const auto id = session.reference()->find_account(name);
    if (!id) return failure("there is no account '{}'", name);
    return session.details(session.file().settings.topology.shard_of(*id), {*id}, timeout)
        .map([](const std::vector<AccountDetail>& details) { return details.front(); });
}

}  // namespace headroom::operate
