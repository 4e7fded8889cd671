#include <CLI/CLI.hpp>

#include "base/date.h"
#include "base/parse.h"
#include "cli/command.h"
#include "client/names.h"
#include "frontend/local_client.h"
#include "headroom/spread.h"
#include "protocol/exchange.h"
#include "protocol/names.h"
#include "runtime/clock.h"
#include "venue/script.h"

namespace headroom::cli {
namespace {

using client::decimal_of;
using client::text_of;

constexpr int exit_blocked = 3;
constexpr int exit_refused = 4;

struct OrderArguments {
    std::string cluster;
    std::string client = "default";
    std::uint32_t gateway = 0;
    double timeout_s = 10;

    std::string account;
    std::string symbol;
    bool has_symbol = false;
    Quantity quantity = 0;
    std::string price;
    std::string trader;
    std::string venue;
    bool shadow = false;
    bool closes = false;
    bool short_sale = false;
    bool short_exempt = false;
    std::string stop;
    std::string time_in_force = "day";
    std::string last_day;
    bool cancel_on_disconnect = false;
    Handling handling;
    std::uint32_t patience_ms = 100;
    std::uint32_t fill = 0;
    std::string id;
    std::vector<std::string> legs;
};

int exit_code_of(Verdict verdict) {
    if (verdict == Verdict::approve) return 0;
    return verdict == Verdict::block ? exit_blocked : exit_refused;
}

// Prints each event as it comes.
class Narrator final : public ClientListener {
public:
    void on_answer(const Order& order, const Answer& answer) override {
        if (answer.verdict != Verdict::approve) status = exit_code_of(answer.verdict);
        reason = answer.reason;
        if (is_quiet) return;
        fmt::print("order         {}\n", text_of(order.id));
        if (order.handling.is_leg()) return print_leg(order, answer);
        print(answer);
        if (answer.verdict == Verdict::approve && order.price == market_price)
            fmt::print("limit         {}\n", decimal_of(answer.worst_price));
        if (const std::string name = client->limit_named(order.id); !name.empty())
            fmt::print("limit of      {}\n", name);
        if (const auto room = client->room_left(order.id))
            fmt::print("room left     {}\n", decimal_of(room->micros));
    }
    void on_acknowledged(const Order& /*order*/, const Answer& /*answer*/) override {
        fmt::print("acknowledged  saved on two machines\n");
        status = 0;
    }
    void on_lost(const Order& /*order*/, const Answer& /*answer*/) override {
        fmt::print("lost          its gateway died before it was saved or sent\n");
        status = exit_refused;
    }
    void on_report(const Report& report) override {
        if (report.kind == ReportKind::fill) {
            fmt::print("filled        {} at {}\n", report.quantity, decimal_of(report.price));
            filled += report.quantity;
        } else if (report.is_trade()) {
            fmt::print("{:14}{} at {}\n",
                       report.kind == ReportKind::busted ? "busted" : "corrected to",
                       report.quantity, decimal_of(report.price));
        } else if (report.kind == ReportKind::mass_cancelled) {
            fmt::print("cancelled     {} order{}\n", report.quantity,
                       report.quantity == 1 ? "" : "s");
            status = 0;
        } else {
            fmt::print("{}\n", report.kind == ReportKind::cancelled ? "cancelled" : "rejected");
            released += report.quantity;
            ended = true;
        }
    }
    void on_cancel_refused(const Token& /*token*/, Reason reason) override {
        fmt::print("not cancelled: {}\n",
                   reason == Reason::invalid_order ? "no such open order" : name_of(reason));
        status = exit_blocked;
    }
    void on_outcome(const OrderId& /*id*/, const Outcome& outcome) override {
        if (outcome.fate == Fate::absent) fmt::print("outcome       not approved, and not live\n");
        if (outcome.fate == Fate::unsent) fmt::print("outcome       never sent, and not live\n");
        const bool answered = outcome.fate == Fate::approved || outcome.fate == Fate::denied;
        if (answered) print(outcome.answer);
        if (outcome.fate == Fate::approved && outcome.reclaimed) {
            fmt::print("outcome       {} filled, {} resting\n", outcome.filled, outcome.resting);
        }
        status = status.value_or(answered ? exit_code_of(outcome.answer.verdict) : exit_refused);
        ended = true;
    }

    const Client* client = nullptr;
    std::optional<int> status;
    Quantity filled = 0;
    Quantity released = 0;
    Reason reason = Reason::none;
    bool ended = false;
    bool is_quiet = false;
    bool is_shadow = false;

private:
    // Its charge is what it would need alone, which says little of its spread.
    void print_leg(const Order& leg, const Answer& answer) const {
        const std::string_view verdict = verdict_name(answer.verdict, is_shadow);
        if (answer.verdict != Verdict::approve)
            return fmt::print("answer        {}: {}\n", verdict, name_of(answer.reason));
        fmt::print("answer        {}, leg {} at {}\ntoken         {}\n", verdict,
                   leg.handling.legs_before + 1, decimal_of(answer.worst_price),
                   text_of(answer.token));
    }
    void print(const Answer& answer) const {
        const std::string_view verdict = verdict_name(answer.verdict, is_shadow);
        if (answer.verdict == Verdict::approve) {
            fmt::print("answer        {}, charge {}\ntoken         {}\n", verdict,
                       decimal_of(answer.charge.micros), text_of(answer.token));
        } else {
            fmt::print("answer        {}: {}\n", verdict, name_of(answer.reason));
            if (answer.charge > Money{})
                fmt::print("needed        {}\n", decimal_of(answer.charge.micros));
        }
    }
};

struct Errand {
    const OrderArguments& arguments;
    Client& client;
    Narrator& narrator;

    bool wait_until(const std::function<bool()>& done) const {
        const Instant start = runtime::now();
        while (!done() && seconds_in(runtime::now() - start) < arguments.timeout_s)
            client.poll(10ms);
        return done();
    }
    [[nodiscard]] Result<AccountId> account() const {
        if (const auto found = client.find_account(arguments.account)) return *found;
        return failure("client {} has no account \"{}\"", arguments.client, arguments.account);
    }
    [[nodiscard]] Result<InstrumentId> instrument() const {
        if (const auto found = client.find_instrument(arguments.symbol)) return *found;
        return failure("there is no symbol \"{}\"", arguments.symbol);
    }
};

Result<> read_price(std::string_view option, const std::string& text, Price& price) {
    if (text.empty()) return {};
    const auto parsed = client::parse_price(text);
    if (!parsed) return failure("{} {} {}", option, text, parsed.error());
    price = *parsed;
    return {};
}

Result<> read_handling(const OrderArguments& arguments, Order& order) {
    order.handling = arguments.handling;
    TimeInForce& life = order.handling.time_in_force;
    while (name_of(life) != arguments.time_in_force) {
        if (life == TimeInForce::at_the_open) {
            return failure("--time-in-force {}: expected day, gtc, gtd, ioc, fok, open or close",
                           arguments.time_in_force);
        }
        life = static_cast<TimeInForce>(raw(life) + 1);
    }
    const std::int32_t last_day = parse_date(arguments.last_day).value_or(Date{}) - Date{};
    if (life == TimeInForce::good_till_date ? last_day == 0 || last_day > Handling::last_day_max
                                            : !arguments.last_day.empty()) {
        return failure("--time-in-force gtd goes with --last-day, a date such as 2027-03-19");
    }
    order.handling.last_day = last_day;
    order.handling.cancel_on_disconnect = arguments.cancel_on_disconnect;
    if (auto read = read_price("--stop", arguments.stop, order.handling.stop_price); !read)
        return read;
    if (can_be_worked(order)) return {};
    return failure(
        "--display and --post-only need a limit order that may rest, and a stop can't be post-only "
        "or in an auction");
}

Result<> read_venue(const Errand& errand, Order& order) {
    const std::string& name = errand.arguments.venue;
    const auto venue = name.empty() ? usual_venue : errand.client.find_venue(name);
    if (!venue) return failure("no venue is named {:?}", name);
    order.venue = *venue;
    return {};
}

Result<int> send_order(const Errand& errand, Side side) {
    const OrderArguments& arguments = errand.arguments;
    Order order{.side = side, .quantity = arguments.quantity, .closes = arguments.closes};
    if (arguments.short_sale) order.short_sale = ShortSale::short_sale;
    if (arguments.short_exempt) order.short_sale = ShortSale::exempt;
    if (arguments.fill != 0) order.venue_data = venue::fill_after(0, arguments.fill);
    const auto read = read_price("--price", arguments.price, order.price).and_then([&] {
        return read_handling(arguments, order);
    });
    if (!read) return tl::unexpected(read.error());
    if (auto chosen = read_venue(errand, order); !chosen) return tl::unexpected(chosen.error());
    const auto account = errand.account();
    const auto instrument = errand.instrument();
    order.account = account.value_or(any_account);
    order.instrument = instrument.value_or(any_instrument);

    // One with an unknown name is sent too, so that the records have the attempt.
    const auto id = errand.client.submit(order, arguments.patience_ms * 1ms, arguments.trader);
    Narrator& narrator = errand.narrator;
    if (!account || !instrument) {
        narrator.is_quiet = true;
        if (id) errand.wait_until([&] { return narrator.status.has_value(); });
        return tl::unexpected(account ? instrument.error() : account.error());
    }
    if (!id) return failure("not sent: {}", errand.client.last_error());
    if (!errand.wait_until([&] { return narrator.status.has_value(); })) {
        return failure("the order may be live; ask with `headroom order status {} {}`",
                       text_of(*id), arguments.account);
    }
    const Handling& handling = order.handling;
    const TimeInForce life = handling.time_in_force;
    const bool ends_now = !handling.is_stop() && life != TimeInForce::at_the_close &&
                          (arguments.fill != 0 || life == TimeInForce::immediate_or_cancel ||
                           life == TimeInForce::fill_or_kill);
    if (narrator.status == 0 && (ends_now || handling.cancel_on_disconnect)) {
        std::fflush(stdout);
        errand.wait_until([&] { return narrator.ended || narrator.filled >= order.quantity; });
    }
    return *narrator.status;
}

// Such as buy:ACME, or short:ACME:2 with a ratio. A symbol may have colons of its own.
Result<Order> read_leg(const Errand& errand, std::string_view text, Order order) {
    const std::string_view side = text.substr(0, text.find(':'));
    if (side.size() == text.size() || (side != "buy" && side != "sell" && side != "short"))
        return failure(
            "\"{}\" is no leg; expected buy:SYMBOL, sell:SYMBOL or short:SYMBOL, and "
            "perhaps :RATIO",
            text);
    std::string_view symbol = text.substr(side.size() + 1);
    auto instrument = errand.client.find_instrument(symbol);
    if (const std::size_t colon = symbol.rfind(':'); !instrument && colon != symbol.npos) {
        const auto ratio = parse_number<std::uint16_t>(symbol.substr(colon + 1));
        if (ratio) instrument = errand.client.find_instrument(symbol = symbol.substr(0, colon));
        order.quantity *= ratio.value_or(1);
        order.venue_data *= ratio.value_or(1);
    }
    if (!instrument) return failure("there is no symbol \"{}\"", symbol);
    order.instrument = *instrument;
    order.side = side == "buy" ? Side::buy : Side::sell;
    if (side == "short") order.short_sale = ShortSale::short_sale;
    if (const auto lots = std::min<Quantity>(order.venue_data, order_quantity_max); lots != 0)
        order.venue_data = venue::fill_after(0, lots);
    return order;
}

Result<int> send_spread(const Errand& errand) {
    const OrderArguments& arguments = errand.arguments;
    const auto account = errand.account();
    if (!account) return tl::unexpected(account.error());
    Order each{.account = *account,
               .quantity = arguments.quantity,
               .venue_data = arguments.fill,
               .closes = arguments.closes};
    const auto read = read_price("--price", arguments.price, each.price).and_then([&] {
        return read_handling(arguments, each);
    });
    if (!read) return tl::unexpected(read.error());
    if (auto chosen = read_venue(errand, each); !chosen) return tl::unexpected(chosen.error());
    std::vector<Order> legs;
    for (const std::string& text : arguments.legs) {
        const auto leg = read_leg(errand, text, each);
        if (!leg) return tl::unexpected(leg.error());
        legs.push_back(*leg);
    }
    make_spread(legs, each.price);
    std::optional<OrderId> id;
    for (const Order& leg : legs) {
        id = errand.client.submit(leg, arguments.patience_ms * 1ms, arguments.trader);
        if (!id) return failure("not sent: {}", errand.client.last_error());
    }
    const Narrator& narrator = errand.narrator;
    if (!errand.wait_until([&] { return errand.client.unsettled() == 0; })) {
        return failure("the spread may be live; ask with `headroom order status {} {}`",
                       text_of(*id), arguments.account);
    }
    if (narrator.reason == Reason::invalid_order) {
        fmt::print(
            "hint          a spread's legs need different symbols, one multiplier, and one "
            "exchange_node in instruments.csv\n");
    }
    if (narrator.status == 0 &&
        (arguments.fill != 0 || !each.handling.may_rest() || each.handling.cancel_on_disconnect)) {
        std::fflush(stdout);
        Quantity lots = 0;
        for (const Order& leg : legs) lots += leg.quantity;
        errand.wait_until([&] { return narrator.filled + narrator.released >= lots; });
    }
    return narrator.status.value_or(exit_refused);
}

Result<int> cancel_order(const Errand& errand) {
    const auto token = client::parse_token(errand.arguments.id);
    if (!token) return failure("\"{}\" is not a token", errand.arguments.id);
    const auto account = errand.arguments.account.empty() ? any_account : errand.account();
    if (!account) return tl::unexpected(account.error());
    if (!errand.client.cancel(*token, *account))
        return failure("not sent: {}", errand.client.last_error());
    const Narrator& narrator = errand.narrator;
    if (errand.wait_until([&] { return narrator.ended || narrator.status; })) {
        return narrator.status.value_or(0);
    }
    return failure("the exchange has not confirmed the cancel yet; the order may be live");
}

Result<int> cancel_all(const Errand& errand) {
    const auto account = errand.account();
    if (!account) return tl::unexpected(account.error());
    const auto instrument = errand.arguments.has_symbol ? errand.instrument() : any_instrument;
    if (!instrument) return tl::unexpected(instrument.error());
    if (!errand.client.cancel_all(*account, *instrument)) {
        return failure("not sent: {}", errand.client.last_error());
    }
    const std::optional<int>& status = errand.narrator.status;
    errand.wait_until([&] { return status.has_value(); });
    if (status) return *status;
    return failure("not every exchange has answered; orders may be live, so ask again");
}

Result<int> show_order(const Errand& errand) {
    const auto id = client::parse_order_id(errand.arguments.id);
    if (!id) return failure("\"{}\" is not an order id", errand.arguments.id);
    return errand.account().and_then([&](AccountId account) -> Result<int> {
        errand.client.inquire(*id, account);
        const std::optional<int>& status = errand.narrator.status;
        errand.wait_until([&] { return status.has_value(); });
        if (status) return *status;
        return failure("the records can't tell yet; the order may be live");
    });
}

using Task = std::function<Result<int>(const Errand&)>;

// It talks to one gateway: the one that an id or a token names, or the chosen one, or the next up.
// An order may have outlived the removal of its own.
Result<int> run(const OrderArguments& arguments, const Task& task) {
    const auto token = client::parse_token(arguments.id);
    const std::uint32_t first = token ? gateway_of(token->incarnation) : arguments.gateway;
    const auto options = config::load(arguments.cluster).and_then([&](const auto& file) {
        return frontend::local_client(file, arguments.client,
                                      token && first >= file.count(Role::gateway) ? 0 : first);
    });
    if (!options) return tl::unexpected(options.error());
    std::string error;
    for (const std::string& gateway : options->gateways) {
        Narrator narrator;
        narrator.is_shadow = arguments.shadow;
        Client client({.gateways = {gateway},
                       .name = options->name,
                       .secret = options->secret,
                       .shadow = arguments.shadow},
                      narrator);
        narrator.client = &client;
        const Errand errand{arguments, client, narrator};
        errand.wait_until([&] { return client.connected() || !client.last_error().empty(); });
        if (client.connected()) return task(errand);
        error += "\n  " + client.last_error();
    }
    return failure("no gateway took the login:{}", error);
}

void add_sending_options(CLI::App& send, OrderArguments& arguments, bool is_spread) {
    Handling& handling = arguments.handling;
    send.add_flag("--closes", arguments.closes, "Reduce-only: it never opens a position");
    send.add_option("--venue", arguments.venue, "In place of the instrument's own exchange");
    send.add_option("--trader", arguments.trader, "The person or algorithm behind it");
    send.add_option("--patience-ms", arguments.patience_ms, "How long to wait for budget");
    send.add_option("--gateway", arguments.gateway, "The gateway to try first");
    send.add_option("--fill", arguments.fill, "Have the simulated exchange fill this many")
        ->check(CLI::Range(Quantity{0}, order_quantity_max));
    send.add_option("--time-in-force", arguments.time_in_force,
                    "day, gtc, gtd, ioc, fok, open or close");
    send.add_option("--last-day", arguments.last_day, "For gtd, such as 2027-03-19");
    send.add_flag("--cancel-on-disconnect", arguments.cancel_on_disconnect,
                  "It lives only while this command follows it, up to --timeout");
    if (is_spread) return;
    send.add_option("--stop", arguments.stop, "It waits until the market reaches this price");
    send.add_option("--display", handling.display_quantity, "An iceberg, which shows this many")
        ->check(CLI::Range(Quantity{1}, order_quantity_max));
    send.add_flag_callback(
        "--post-only", [&handling] { handling.post_only = true; },
        "It is rejected if it would trade at once");
}

}  // namespace

void add_order_command(Commands& commands) {
    const auto arguments = std::make_shared<OrderArguments>();
    CLI::App& order = commands.add("order", "Send, cancel or look up one order by hand", {});
    const auto add = [&](std::string_view name, const char* help, const Task& task) -> CLI::App& {
        CLI::App& command =
            commands.add(order, std::string(name), help, [=] { return run(*arguments, task); });
        command.option_defaults()->always_capture_default();
        add_cluster_option(command, arguments->cluster);
        command.add_option("--client", arguments->client, "A name from the clients file");
        command.add_option("--timeout", arguments->timeout_s, "Seconds to wait");
        command.add_flag("--shadow", arguments->shadow, "It is for a shadow cluster, and not real");
        return command;
    };
    for (const Side side : {Side::buy, Side::sell}) {
        CLI::App& send = add(side_name(side), "Check an order, and send it on",
                             [side](const Errand& errand) { return send_order(errand, side); });
        send.add_option("account", arguments->account)->required();
        send.add_option("symbol", arguments->symbol)->required();
        send.add_option("quantity", arguments->quantity)->required();
        send.add_option("--price", arguments->price, "The limit; without it, a market order");
        add_sending_options(send, *arguments, /*is_spread=*/false);
        if (side == Side::sell) {
            send.add_flag("--short", arguments->short_sale, "Mark it as a short sale");
            send.add_flag("--short-exempt", arguments->short_exempt, "Mark it as short exempt")
                ->excludes("--short");
        }
    }
    CLI::App& spread =
        add("spread", "Check legs that trade together, and send them on", send_spread);
    spread.add_option("account", arguments->account)->required();
    spread.add_option("quantity", arguments->quantity, "How many spreads")
        ->required()
        ->check(CLI::Range(Quantity{1}, order_quantity_max));
    spread.add_option("legs", arguments->legs, "Such as buy:ACME, sell:ACME or short:ACME:2")
        ->required()
        ->expected(2, legs_max);
    spread.add_option("--price", arguments->price, "The net limit; negative for a credit")
        ->required();
    add_sending_options(spread, *arguments, /*is_spread=*/true);
    CLI::App& cancel = add("cancel", "Cancel an open order", cancel_order);
    cancel.add_option("token", arguments->id)->required();
    cancel.add_option(
        "account", arguments->account,
        "Needed if the order's gateway is gone and the client is limited to some accounts");
    CLI::App& all = add("cancel-all", "Cancel an account's open orders", cancel_all);
    all.add_option("account", arguments->account)->required();
    all.add_option("symbol", arguments->symbol, "Only those in this instrument")
        ->each([=](const std::string&) { arguments->has_symbol = true; });
    CLI::App& status = add("status", "Say what became of an order id", show_order);
    status.add_option("id", arguments->id)->required();
    status.add_option("account", arguments->account)->required();
}

}  // namespace headroom::cli
