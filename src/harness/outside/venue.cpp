#include "outside/venue.h"

#include <atomic>
#include <memory_resource>

#include "base/huge_pages.h"
#include "base/parse.h"
#include "client/names.h"
#include "fix_codec/tags.h"
#include "history/venue_logs.h"
#include "outside/door.h"
#include "outside/fix_session.h"
#include "runtime/clock.h"
#include "venue/market.h"

namespace headroom::outside {
namespace {

using venue::EventKind;

namespace tag {
using namespace fix::tag;
constexpr int trade_time = 60;
constexpr int list_id = 584;
}  // namespace tag

constexpr Duration door_interval = 1ms;
constexpr std::size_t bytes_per_order = 160;
// Above any id that an adapter gives.
constexpr std::uint64_t first_unnamed_id = 1ULL << 48;

// The market needs one only to send drop copies and to make mischief, and does neither here.
struct NoHost final : Host {
    void send_frame(NodeId /*to*/, Frame /*frame*/) override {}
    void reject_frame() override {}
    std::uint64_t random() override { return 0; }
    std::int64_t wall_ns() override { return 0; }
    void log(Severity /*severity*/, std::string_view /*text*/) override {}
    void trace(const Trace& /*event*/) override {}
};

// A ClOrdID. Its number is its serial in the market, and that of an order's first is the OrderID.
struct Request {
    std::string_view name;
    Token token;  // By the adapter's word.
    Price price;
    std::int32_t quantity = 0;
    std::uint32_t first = 0;  // Zero if there is no such order.
    // These are only in an order's first.
    std::uint32_t in_force = 0;
    std::int32_t filled = 0;
    AccountId account{};
    InstrumentId instrument{};
    Side side = Side::buy;
    char status = '8';
};

// A message, which can be written again from this.
struct Said {
    Instant time;
    Price price;                // A fill's.
    std::uint64_t fill_id = 0;  // By the adapter's word.
    std::uint32_t request = 0;
    std::uint32_t in_force = 0;
    std::int32_t quantity = 0;  // As in venue::Event.
    std::int32_t filled = 0;
    std::optional<EventKind> event;  // Empty if nothing changed.
    char type = 0;                   // An ExecType, or a CxlRejResponseTo.
    char status = 0;
    bool is_listed = false;
};

char type_of(EventKind kind) {
    constexpr std::string_view types = "0852FH4C";
    static_assert(raw(EventKind::expired) + 1 == types.size());
    return types.at(raw(kind));
}

class FixVenue final : public Venue, private FixSession::Owner, private venue::ExchangeObserver {
public:
    FixVenue(const Reference& reference, std::size_t orders_expected,
             const std::optional<runtime::TlsContext>& tls)
        : reference_(reference),
          order_door_(tls),
          copy_door_(tls),
          room_(1 + orders_expected * bytes_per_order) {
        numbers_.reserve(orders_expected);
    }

    [[nodiscard]] std::string file(std::string_view session_keys) const override {
        const auto table = [&](std::string_view name, const Door& door, std::string_view sender) {
            return fmt::format(
                "[{}]\naddress = '{}'\nsender_comp_id = '{}'\ntarget_comp_id = 'VENUE'\n{}", name,
                door.address().text(), sender, session_keys);
        };
        return "ask_for_trades = false\nshares_drop_copy = false\n" +
               table("orders", order_door_, "ADAPTER") +
               table("drop_copy", copy_door_, "ADAPTER-COPY");
    }
    [[nodiscard]] int descriptor() const override { return orders_.descriptor(); }
    void stall_until(Instant until) override { stalled_until_ = until; }

    void turn() override {
        const Instant now = runtime::now();
        if (now >= doors_due_) {
            doors_due_ = now + door_interval;
            if (auto socket = order_door_.take()) orders_.accept(std::move(*socket));
            if (auto socket = copy_door_.take()) copy_.accept(std::move(*socket));
            copy_.receive();
        }
        orders_.receive();
        market_.advance(runtime::now());
        login_.session->reports.confirm(now, login_.session->reports.end());
        orders_.flush();
        if (now >= stalled_until_.load(std::memory_order_relaxed)) copy_.flush();
    }

    void on_named(const NamedEvent& named) override {
        if (named.event.kind == DropKind::named) {
            if (const std::uint32_t number = find(named.ids.cl_ord_id))
                requests_[number].token = named.event.token;
        } else if (const auto note = parse_number<std::uint32_t>(named.ids.exec_id);
                   note && *note < said_.size() && said_[*note].fill_id == 0) {
            said_[*note].fill_id = named.event.id;
        }
    }

    void record(history::Recorder& recorder, std::uint32_t exchange) const override {
        history::ExchangeLog log(recorder, exchange, requests_.size() + 64);
        for (std::uint64_t unnamed_id = first_unnamed_id; const Said& said : said_) {
            if (!said.event) continue;
            const Request& terms =
                requests_[said.event == EventKind::amend_rejected ? said.request : said.in_force];
            const Request& order = requests_[terms.first];
            log.on_event(
                said.time,
                {terms.token, said.price, said.fill_id != 0 ? said.fill_id : ++unnamed_id, 0,
                 order.account, order.instrument, said.quantity, *said.event, order.side});
        }
    }

private:
    [[nodiscard]] std::uint32_t find(std::string_view name) const {
        const auto found = numbers_.find(name);
        return found != numbers_.end() ? found->second : 0;
    }

    std::uint32_t add(std::string_view name, std::uint32_t first) {
        auto* kept = static_cast<char*>(memory_.allocate(name.size(), 1));
        std::ranges::copy(name, kept);
        requests_.push_back({.name = {kept, name.size()}, .first = first});
        return requests_.size() - 1;
    }

    void on_message(const fix::Incoming& message) override {
        const std::string_view type = message.field(tag::msg_type);
        const std::string& name = message.field(tag::cl_ord_id);
        if (type == "AF") return list(message.field(tag::list_id));
        if (type == "H") {
            const std::uint32_t first = requests_[find(name)].first;
            return say(
                {.request = first != 0 ? requests_[first].in_force : add(name, 0), .type = 'I'});
        }
        if (type != "D" && type != "G" && type != "F") {
            throw std::runtime_error(
                fmt::format("an adapter sent MsgType {}: {}", type, message.field(tag::text)));
        }
        const std::uint32_t replaced = type == "D" ? 0 : find(message.field(tag::orig_cl_ord_id));
        const std::uint32_t number =
            add(name, type == "D" ? requests_.size() : requests_[replaced].first);
        if (!numbers_.emplace(requests_[number].name, number).second) {
            throw std::runtime_error(fmt::format("an adapter sent ClOrdID {} twice", name));
        }
        const Request& order = requests_[requests_[number].first];
        if (type != "D" && (!is_open(order) || order.in_force != replaced)) {
            const bool is_refused_amend = type == "G" && replaced != 0;
            return say({.request = number,
                        .event = is_refused_amend ? std::optional(EventKind::amend_rejected)
                                                  : std::nullopt,
                        .type = type == "F" ? '1' : '2'});
        }
        cancel_ = type == "F" ? number : 0;
        market_.on_request(runtime::now(), login_,
                           type == "F"
                               ? OrderRequest{.serial = replaced, .kind = RequestKind::cancel}
                               : read_terms(message, number, replaced),
                           {}, {});
        cancel_ = 0;
    }

    OrderRequest read_terms(const fix::Incoming& message, std::uint32_t number,
                            std::uint32_t replaced) {
        const std::string& own_symbol = message.field(tag::security_id);
        const auto instrument = reference_.find_instrument(
            own_symbol.empty() ? message.field(tag::symbol) : own_symbol);
        const auto account = reference_.find_account(message.field(tag::account));
        const auto price = client::parse_price(message.field(tag::price));
        Request& request = requests_[number];
        if (!instrument || !account || !price) {
            throw std::runtime_error(fmt::format(
                "an adapter sent {} with no known account, symbol or price", request.name));
        }
        request.price = *price;
        request.quantity = static_cast<std::int32_t>(number_in(message, tag::order_qty));
        request.account = *account;
        request.instrument = *instrument;
        request.side = std::string_view(message.field(tag::side)) == "1" ? Side::buy : Side::sell;
        request.in_force = number;
        return {
            .serial = number,
            .replaces = replaced,
            .price = *price,
            .venue_data = parse_number<std::uint64_t>(message.field(tag::venue_data)).value_or(0),
            .account = *account,
            .instrument = *instrument,
            .quantity = request.quantity,
            .kind = replaced != 0 ? RequestKind::amend : RequestKind::order,
            .side = request.side};
    }

    static bool is_open(const auto& order) { return order.status == '0' || order.status == '1'; }

    void list(const std::string& id) {
        list_id_ = id;
        for (const Request& order : requests_) {
            if (is_open(order)) say({.request = order.in_force, .type = 'I', .is_listed = true});
        }
    }

    void on_event(Instant now, const venue::Event& event) override {
        const auto number = static_cast<std::uint32_t>(event.token.serial);
        Request& order = requests_[requests_[number].first];
        const char type = type_of(event.kind);
        if (event.kind == EventKind::fill) {
            order.filled += event.quantity;
            order.status = order.filled < requests_[number].quantity ? '1' : '2';
        } else if (event.kind == EventKind::amended) {
            order.in_force = number;
        } else if (event.kind != EventKind::amend_rejected) {
            order.status = type;
        }
        say({.time = now,
             .price = event.price,
             .request = cancel_ != 0 ? cancel_ : number,
             .quantity = event.quantity,
             .event = event.kind,
             .type = type});
    }

    // It adds how the order stands.
    void say(Said said) {
        const Request& order = requests_[requests_[said.request].first];
        if (said.time == Instant{}) said.time = runtime::now();
        said.in_force = order.in_force;
        said.filled = order.filled;
        said.status = order.status;
        said_.push_back(said);
        orders_.send(said_.size() - 1);
        if (said.event == EventKind::fill) copy_.send(said_.size() - 1);
    }

    char write(std::uint32_t note, fix::Body& body) override {
        const Said& said = said_[note];
        const Request& terms = requests_[said.in_force];
        body.add(tag::cl_ord_id, requests_[said.request].name).add(tag::ord_status, said.status);
        terms.first != 0 ? body.add(tag::order_id, terms.first) : body.add(tag::order_id, "NONE");
        if (said.request != said.in_force) body.add(tag::orig_cl_ord_id, terms.name);
        if (said.type == '1' || said.type == '2') {
            body.add(tag::cxl_rej_response_to, said.type)
                .add(tag::cxl_rej_reason, terms.first != 0 ? 0 : 1);
            return '9';
        }
        body.add(tag::exec_id, note).add(tag::exec_type, said.type).add(tag::cum_qty, said.filled);
        body.add(tag::leaves_qty, is_open(said) ? terms.quantity - said.filled : 0);
        if (terms.first != 0) describe(terms, body);
        if (said.is_listed) body.add(tag::list_id, list_id_);
        if (said.event == EventKind::fill) {
            body.add(tag::last_qty, said.quantity).add(tag::last_px, said.price);
            body.add(tag::trade_time, stamp_.of((nanos(said.time) + wall_offset_ns_) / 1000));
        }
        return '8';
    }

    void describe(const Request& terms, fix::Body& body) const {
        const Instrument& instrument = reference_.instrument(terms.instrument);
        body.add(tag::account, reference_.account_name(terms.account))
            .add(tag::symbol, instrument.symbol)
            .add(tag::side, terms.side == Side::buy ? '1' : '2')
            .add(tag::order_qty, terms.quantity)
            .add(tag::price, terms.price);
        const Contract& contract = instrument.contract;
        if (contract.kind == InstrumentKind::stock) return;
        body.add(tag::security_id, instrument.symbol).add(tag::security_id_source, '8');
        body.add(tag::security_type, contract.is_option() ? "OPT" : "FUT");
        if (contract.is_option())
            body.add(tag::put_or_call, contract.kind == InstrumentKind::call ? '1' : '0');
    }

    const Reference& reference_;
    Door order_door_;
    Door copy_door_;
    FixSession orders_{"VENUE", "ADAPTER", *this};
    FixSession copy_{"VENUE", "ADAPTER-COPY", *this};
    Instant doors_due_;
    std::atomic<Instant> stalled_until_{};

    const Settings settings_;
    NoHost host_;
    venue::Logins logins_{settings_.topology};
    venue::Login& login_ = logins_.named(Incarnation{});
    venue::Clearing clearing_{host_, settings_.topology, *this};
    venue::Market market_{settings_, reference_.accounts().size(),
                          logins_,   clearing_,
                          *this,     [](InstrumentId) { return std::optional<Price>(); }};

    Table<std::byte> room_;  // Its pages are touched before the first order.
    std::pmr::monotonic_buffer_resource memory_{room_.data(), room_.size()};
    std::pmr::deque<Request> requests_{1, &memory_};  // The first stands for any that is unknown.
    boost::unordered_flat_map<
        std::string_view, std::uint32_t, std::hash<std::string_view>, std::equal_to<>,
        std::pmr::polymorphic_allocator<std::pair<const std::string_view, std::uint32_t>>>
        numbers_{&memory_};
    std::pmr::deque<Said> said_{&memory_};  // By ExecID.
    std::uint32_t cancel_ = 0;  // The request that the market is carrying out, if it is a cancel.
    std::string list_id_;
    fix::Stamp stamp_;
    const std::int64_t wall_offset_ns_ = runtime::wall_ns() - nanos(runtime::now());
};

}  // namespace

std::unique_ptr<Venue> make_venue(const Reference& reference, std::size_t orders_expected,
                                  const std::optional<runtime::TlsContext>& tls) {
    return std::make_unique<FixVenue>(reference, orders_expected, tls);
}

}  // namespace headroom::outside
