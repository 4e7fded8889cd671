#include "headroom/client.h"

#include <poll.h>

#include <list>
#include <stdexcept>
#include <unordered_map>

#include "client/cancel_tracker.h"
#include "client/link.h"
#include "client/order_tracker.h"
#include "headroom/labels.h"
#include "protocol/settings.h"
#include "runtime/clock.h"

namespace headroom {

using namespace client;

namespace {

// Less than a gateway remembers of a connection, so it can answer for all of them itself.
constexpr std::size_t unsettled_max = 8192;
constexpr Duration inquire_every = 50ms;
constexpr Duration look_for_address_every = 1ms;
constexpr Duration find_timeout = 5s;
constexpr Duration proof_timeout = 20s;

Inquiry inquiry_about(const OrderId& id, AccountId account) {
    return {id.connection.incarnation, id.sequence, id.connection.number, account};
}

}  // namespace

// It stays logged in to every gateway, so failing over costs no handshake.
class Client::Parts final : private Link::Owner {
public:
    Parts(ClientOptions options, ClientListener& listener)
        : orders(listener), options_(std::move(options)), listener_(listener) {
        if (options_.gateways.empty()) throw std::runtime_error("a client needs a gateway");
        if (options_.name.size() > name_bytes_max) throw std::runtime_error("the name is too long");
        for (const std::string& text : options_.gateways) {
            const auto address = runtime::parse_address(text);
            if (!address) throw std::runtime_error(fmt::format("\"{}\" is not HOST:PORT", text));
            links_.emplace_back(options_, *address, static_cast<Link::Owner&>(*this));
        }
    }

    Link* preferred_link() {
        auto link = std::ranges::find_if(links_, &Link::trades);
        if (link == links_.end()) link = std::ranges::find_if(links_, &Link::up);
        return link == links_.end() ? nullptr : &*link;
    }

    // While a home is down, all clients turn to the same gateway: the next in number that trades.
    Link* link_for(AccountId account) {
        const auto home = homes_.find(account);
        if (home == homes_.end()) return preferred_link();
        const auto link = std::ranges::min_element(links_, {}, [&](const Link& each) {
            const std::uint32_t steps = gateway_of(each.connection().incarnation) - home->second;
            return std::pair(!each.trades(), steps);
        });
        return link->trades() ? &*link : preferred_link();
    }

    // A gateway is up, and each that is preferred to it has had its chance.
    [[nodiscard]] bool has_chosen() const {
        const auto link = std::find_if(links_.begin(), links_.end(), [](const Link& each) {
            return each.trades() || (!each.has_failed() && !each.given_up());
        });
        return link != links_.end() ? link->up() : std::ranges::any_of(links_, &Link::up);
    }

    Link* link_to(Incarnation incarnation) {
        for (Link& link : links_) {
            if (link.trades() && link.connection().incarnation == incarnation) return &link;
        }
        return nullptr;
    }

    std::optional<OrderId> submit(Order order, Duration patience, std::string_view trader) {
        const Token replaces = order.replaces.token;
        Link* link = replaces == Token{} ? link_for(order.account) : link_to(replaces.incarnation);
        if (link == nullptr || orders.unsettled() >= unsettled_max) return std::nullopt;
        order.id = {link->connection(), ++sequence_};
        // One byte more lets the gateway cut it at a character's end.
        if (!trader.empty())
            link->send(Trader{std::string(trader.substr(0, Labels::bytes_max + 1))});
        if (order.venue != usual_venue) link->send(Routed{order.venue});
        if (!order.handling.is_plain()) {
            link->send(to_wire(Amend{to_wire(order, patience), replaces}, order.handling));
        } else if (replaces == Token{}) {
            link->send(to_wire(order, patience));
        } else {
            link->send(Amend{to_wire(order, patience), replaces});
        }
        orders.on_sent(order);
        return order.id;
    }

    bool cancel(const Token& token, AccountId account) {
        Link* link = link_to(token.incarnation);
        if (link == nullptr) link = preferred_link();
        if (link == nullptr) return false;
        link->send(Cancel{token, account});
        cancels_.on_sent({token, account, link->connection()}, orders.first_token(token));
        return true;
    }

    std::optional<Token> cancel_all(AccountId account, InstrumentId instrument) {
        Link* link = link_for(account);
        if (link == nullptr) return std::nullopt;
        const CancelAll request{++last_mass_cancel_, account, instrument};
        link->send(request);
        mass_cancels_[request.token()] = link->connection();
        return request.token();
    }

    std::optional<std::uint32_t> find(NameKind kind, std::string_view name) {
        if (name.size() > name_bytes_max) return std::nullopt;
        const Find request{++find_request_, kind, std::string(name)};
        found_.reset();
        const Instant deadline = runtime::now() + find_timeout;
        for (Instant due; !found_; poll(inquire_every)) {
            const Instant now = runtime::now();
            if (now > deadline) throw std::runtime_error("no gateway replied: " + last_error);
            if (Link* link = preferred_link(); link != nullptr && now >= due) {
                link->send(request);
                due = now + inquire_every;
            }
        }
        return *found_ == not_found ? std::nullopt : found_;
    }

    std::size_t poll(Duration timeout) {
        const Instant start = runtime::now();
        if (start >= inquire_at_) {
            repeat_cancels();
            inquire(start);
            follow(start);
        }
        waits_.clear();
        for (Link& link : links_) {
            link.flush(start);
            if (link.awaits_address()) timeout = std::min(timeout, look_for_address_every);
            const short events = link.has_output() ? POLLIN | POLLOUT : POLLIN;
            waits_.push_back({link.descriptor(), events, 0});
        }
        const timespec wait{0, std::clamp(timeout, Duration{}, inquire_every).count()};
        if (::ppoll(waits_.data(), waits_.size(), &wait, nullptr) < 0) return 0;
        const Instant now = runtime::now();
        std::size_t count = 0;
        auto ready = waits_.begin();
        for (Link& link : links_) {
            if ((ready++)->revents != 0) count += link.receive(now);
            link.check_silence(now);
            // The gateway gives a login 2 s, and the next poll may be long in coming.
            if (!link.up()) link.flush(now);
        }
        return count;
    }

    OrderTracker orders;
    std::string last_error;
    std::pair<OrderId, std::optional<Money>> last_room;
    std::pair<OrderId, std::string> last_limit;

private:
    // A gateway that is between incarnations would only refuse them.
    void repeat_cancels() {
        if (std::ranges::none_of(links_, &Link::trades)) return;
        const auto may_arrive = [this](Incarnation sender) { return orders.has_doubts(sender); };
        for (const auto& due : cancels_.due(may_arrive)) cancel(due.token, due.account);
    }

    // An incarnation that lives knows best. Any other gateway looks in the records.
    void inquire(Instant now) {
        inquire_at_ = now + inquire_every;
        for (const auto& [id, account] : orders.doubts()) {
            Link* link = link_to(id.connection.incarnation);
            if (link == nullptr) link = preferred_link();
            if (link == nullptr) return;
            link->send(inquiry_about(id, account));
        }
    }

    // The listener must first have had the answers, which name the tokens.
    void follow(Instant now) {
        Link* any = preferred_link();
        if (any == nullptr) return;
        const auto has_ended = [this](Incarnation each) { return link_to(each) == nullptr; };
        for (const lookup::Heard& heard :
             orders.follower().questions(now, has_ended, orders.tokens_in_doubt())) {
            Link* own = link_to(heard.token.incarnation);
            (own != nullptr ? own : any)->send(to_wire(heard));
        }
        // A venue may remember an order by its token alone.
        for (const lookup::Heard& heard : orders.approvals_in_doubt()) {
            if (has_ended(heard.token.incarnation)) any->send(to_wire(heard));
        }
    }

    void on_hole(Connection connection) override {
        orders.follower().on_hole({connection, sequence_});
    }

    void on(Connection /*connection*/, const Followed& message) override {
        const lookup::Heard heard = from_wire(message.follow);
        if (orders.account_of(heard.id)) return orders.on_news(heard, from_wire(message));
        for (const Report& report : orders.follower().on_news(heard, from_wire(message))) {
            listener_.on_report(report);
        }
    }

    // A report names only a token, which the listener learns from the answer. So the answers that
    // the break swallowed are fetched first, by repeating their ids. The inquiry before them sees
    // to it that none is checked now, and the reply to the one after them marks their end.
    void on_resumed(Link& link) override {
        const std::vector<Order> unanswered = orders.unanswered(link.connection());
        if (unanswered.empty()) return;
        const Inquiry newest = inquiry_about(unanswered.back().id, unanswered.back().account);
        link.send(newest);
        for (const Order& order : unanswered) link.send(to_wire(order, {}));
        link.send(newest);
        link.hold_reports(2);
    }

    void on(Connection connection, const Answered& message) override {
        const OrderId id{connection, message.sequence};
        // That says only that the gateway has no answer to repeat.
        if (message.reason == Reason::id_too_old && orders.is_in_doubt(id)) return;
        if (options_.follows_homes && message.home != 0) {
            if (const auto account = orders.account_of(id)) homes_[*account] = message.home - 1U;
        }
        orders.on_answer(id, from_wire(message));
    }
    void on(Connection connection, const LimitNamed& message) override {
        last_limit = {{connection, message.sequence}, message.name};
    }

    void on(Connection connection, const RoomLeft& message) override {
        last_room = {{connection, message.sequence}, message.room};
    }
    void on(Connection connection, const Acknowledged& message) override {
        orders.on_acknowledged(connection, message.serial);
    }
    // A cancel that was repeated after its incarnation's end is answered on both connections.
    bool is_second_answer(Connection connection, const Report& report) {
        if (link_to(connection.incarnation) != nullptr) return cancels_.is_spare(report.token);
        return report.kind != ReportKind::cancelled ||
               !cancels_.on_late_answer(report.token, connection);
    }

    void on(Connection connection, const Reported& message) override {
        const Report& report = message.report;
        const bool answers_cancel =
            report.kind == ReportKind::cancelled || report.kind == ReportKind::cancel_rejected;
        if (answers_cancel && is_second_answer(connection, report)) return;
        if (report.kind == ReportKind::cancel_rejected) {
            // An order in doubt may be on its way to the exchange that has not found it.
            if (orders.has_doubts(report.token.incarnation) && cancels_.postpone(report.token))
                return;
            return on(Connection{}, CancelRefused{report.token, Reason::invalid_order});
        }
        if (report.kind == ReportKind::mass_cancelled && mass_cancels_.erase(report.token) == 0)
            return;
        if (report.kind == ReportKind::cancelled || report.kind == ReportKind::rejected) {
            cancels_.on_outcome(report.token);
        }
        if (orders.follower().hold_if_early(report, connection)) return;
        if (report.kind == ReportKind::amended) {
            cancels_.on_amended(orders.first_token(report.token));
        } else if (report.kind == ReportKind::cancelled) {
            if (cancels_.is_told_already(orders.first_token(report.token))) return;
        }
        if (orders.follower().on_report(report, connection)) listener_.on_report(report);
    }
    // Once an account has left the login, another gateway lets it cancel only an order that the
    // records have shown to be its own.
    bool awaits_proof(const Token& token) {
        const Instant now = runtime::now();
        if (now - refused_at_ > proof_timeout) proof_due_ = now + proof_timeout;
        refused_at_ = now;
        return now < proof_due_ && orders.follower().awaits_records(token) &&
               cancels_.postpone(token);
    }
    void on(Connection /*connection*/, const CancelRefused& message) override {
        if (message.reason == Reason::not_permitted && awaits_proof(message.token)) return;
        cancels_.on_outcome(message.token);
        mass_cancels_.erase(message.token);
        listener_.on_cancel_refused(message.token, message.reason);
    }
    void on(Connection connection, const Finding& message) override {
        orders.on_outcome(message.inquiry.id(), from_wire(message),
                          message.inquiry.incarnation == connection.incarnation &&
                              link_to(connection.incarnation) != nullptr);
    }
    void on(Connection /*connection*/, const Found& message) override {
        if (message.request == find_request_) found_ = message.id;
    }
    void on_break(Connection connection, const std::string& cause) override {
        last_error = cause;
        if (connection == Connection{}) return;
        orders.on_break(connection);
        cancels_.on_break(connection);
        // A mass cancel is not sent again, as it would take the orders that have followed it.
        for (const auto& [token, sent_on] : std::map(mass_cancels_)) {
            if (sent_on == connection) on(connection, CancelRefused{token, Reason::gateway_down});
        }
    }

    const ClientOptions options_;
    ClientListener& listener_;
    std::list<Link> links_;
    std::unordered_map<AccountId, std::uint32_t> homes_;
    std::vector<pollfd> waits_;
    CancelTracker cancels_;
    std::map<Token, Connection> mass_cancels_;  // Those with no outcome yet.
    std::uint64_t last_mass_cancel_ = 0;
    std::uint64_t sequence_ = 0;
    std::uint32_t find_request_ = 0;
    std::optional<std::uint32_t> found_;
    Instant inquire_at_;
    Instant refused_at_;
    Instant proof_due_;
};

Client::Client(const ClientOptions& options, ClientListener& listener)
    : parts_(std::make_unique<Parts>(options, listener)) {}

Client::~Client() = default;

bool Client::connected() const { return parts_->preferred_link() != nullptr; }

bool Client::wait_until_connected(Duration timeout) {
    const Instant deadline = runtime::now() + timeout;
    while (!parts_->has_chosen() && runtime::now() < deadline) poll(deadline - runtime::now());
    return connected();
}

const std::string& Client::last_error() const { return parts_->last_error; }

std::optional<AccountId> Client::find_account(std::string_view name) {
    const auto id = parts_->find(NameKind::account, name);
    return id ? std::optional(AccountId{*id}) : std::nullopt;
}

std::optional<InstrumentId> Client::find_instrument(std::string_view symbol) {
    const auto id = parts_->find(NameKind::instrument, symbol);
    return id ? std::optional(InstrumentId{*id}) : std::nullopt;
}

std::optional<VenueId> Client::find_venue(std::string_view name) {
    const auto id = parts_->find(NameKind::venue, name);
    return id ? std::optional(static_cast<VenueId>(*id)) : std::nullopt;
}

std::optional<OrderId> Client::submit(const Order& order, Duration patience) {
    return parts_->submit(order, patience, {});
}

std::optional<OrderId> Client::submit(const Order& order, Duration patience,
                                      std::string_view trader) {
    return parts_->submit(order, patience, trader);
}

bool Client::cancel(const Token& token, AccountId account) {
    return parts_->cancel(token, account);
}

std::optional<Token> Client::cancel_all(AccountId account, InstrumentId instrument) {
    return parts_->cancel_all(account, instrument);
}

std::string Client::limit_named(const OrderId& id) const {
    return parts_->last_limit.first == id ? parts_->last_limit.second : std::string();
}

std::optional<Money> Client::room_left(const OrderId& id) const {
    return parts_->last_room.first == id ? parts_->last_room.second : std::nullopt;
}

void Client::inquire(const OrderId& id, AccountId account) { parts_->orders.inquire(id, account); }

void Client::follow(const Order& order, const Answer& answer, std::span<const Report> heard) {
    parts_->orders.follower().resume(order, answer, heard);
    parts_->orders.follower().on_hole(order.id);
}

std::size_t Client::poll(Duration timeout) { return parts_->poll(timeout); }

std::size_t Client::unsettled() const { return parts_->orders.unsettled(); }

}  // namespace headroom
