#include "simulation/terminal.h"

#include "base/invariant.h"
#include "gateway/core.h"
#include "headroom/spread.h"
#include "protocol/labels.h"
#include "simulation/real_venue.h"
#include "simulation/true_time.h"
#include "venue/script.h"

namespace headroom::sim {

// The shared memory of the ring.
struct Terminal::Memory {
    struct alignas(64) Line {
        std::array<std::byte, 64> bytes{};
    };

    explicit Memory(std::uint32_t records)
        : size(gateway::Ring::bytes_for(records)), lines(size / sizeof(Line) + 1) {}
    gateway::Ring ring() {
        return gateway::Ring::attach(std::as_writable_bytes(std::span(lines)).first(size)).value();
    }

    std::size_t size;
    std::vector<Line> lines;
};

// One life of the gateway's process. The check thread polls after each turn of the agent.
class Terminal::Process final : public Node, private Listener {
public:
    Process(Terminal& terminal, Host& host)
        : terminal_(terminal),
          world_(terminal.world_),
          box_(terminal.post_ == nullptr
                   ? nullptr
                   : std::make_unique<Post::Box>(*terminal.post_, terminal.id_,
                                                 [&terminal] { terminal.poll(); })),
          core_(host, terminal.settings_, terminal.firm_, terminal.memory_->ring(),
                [this] { return world_.clock(terminal_.id_); },
                {.index = terminal.id_.index, .model = &terminal.model_, .courier = box_.get()}),
          log_(terminal.recorder_, terminal.id_.index) {
        terminal_.process_ = this;
        connect();
    }

    ~Process() override {
        terminal_.process_ = nullptr;
        for (const auto& [id, ticket] : waiting_)
            terminal_.record(terminal_.stand_in_, *ticket, {});
    }

    void on_message(Instant now, NodeId from, Frame frame) override {
        core_.on_message(now, from, frame);
    }

    Instant on_tick(Instant now) override {
        const Instant wanted = core_.on_tick(now);
        poll();
        return wanted;
    }

    void poll() {
        while (core_.checker().poll(*this) != 0) continue;
    }

    void submit(Ticket& ticket, Duration patience) {
        if (const auto answer = core_.checker().submit(ticket.order, patience, ticket.replaced)) {
            return answered(ticket, *answer);
        }
        INVARIANT(waiting_.emplace(ticket.order.id, &ticket).second);
        if (box_)
            world_.after(terminal_.settings_.loan_wait + 1us,
                         [&terminal = terminal_] { terminal.poll(); });
    }

    OrderId next_id() { return {connection_, ++sequence_}; }
    [[nodiscard]] bool has_waiting() const { return !waiting_.empty(); }
    gateway::Core& core() { return core_; }

private:
    void connect() {
        connection_ = core_.checker().open_connection().value_or(Connection{});
        sequence_ = 0;
    }

    void answered(Ticket& ticket, const Answer& answer) {
        terminal_.record(log_, ticket, answer);
        if (ticket.approved() && !answer.repeated) approved_[answer.token.serial] = &ticket;
    }

    void on_answer(const Order& order, const Answer& answer) override {
        const auto waiting = waiting_.extract(order.id);
        INVARIANT(!waiting.empty());
        answered(*waiting.mapped(), answer);
    }

    void on_acknowledged(std::uint64_t serial) override {
        world_.narrate("{}: acknowledged {}", node_name(terminal_.id_), serial);
        log_.acknowledged(history_ns(world_.now()), serial);
    }

    void on_venue_fields(const Report& /*report*/, std::string_view fields) override {
        venue_fields_ = fields;
    }

    void on_report(const Report& report) override {
        const std::string fields = std::exchange(venue_fields_, {});
        const auto found = approved_.find(report.token.serial);
        if (found == approved_.end() || found->second->answer->token != report.token) return;
        if (report.kind == ReportKind::fill && fields != RealVenue::fields_of_fill(report.quantity))
            found->second->has_bare_fill = true;
        found->second->last_report = report.kind;
    }

    void on_restart(Incarnation incarnation) override {
        log_.restarted(incarnation);
        connect();
    }

    Terminal& terminal_;
    World& world_;
    std::unique_ptr<Post::Box> box_;
    gateway::Core core_;
    history::ClientLog log_;
    Connection connection_;
    std::uint64_t sequence_ = 0;
    std::map<OrderId, Ticket*> waiting_;
    std::map<std::uint64_t, Ticket*> approved_;  // By serial.
    std::string venue_fields_;
};

Terminal::Terminal(World& world, history::Recorder& recorder, const Settings& settings,
                   const Reference& firm, const model::Model& model, std::uint32_t index,
                   Post* post)
    : world_(world),
      recorder_(recorder),
      settings_(settings),
      firm_(firm),
      model_(model),
      id_{Role::gateway, index},
      post_(post),
      stand_in_(recorder, index) {}

Terminal::~Terminal() = default;

std::unique_ptr<Node> Terminal::boot(Host& host) {
    if (!memory_) memory_ = std::make_unique<Memory>(settings_.ring_records);
    return std::make_unique<Process>(*this, host);
}

void Terminal::lose_machine() { memory_.reset(); }

bool Terminal::ready() const {
    return world_.running(id_) && process_->core().board().ready(world_.clock(id_));
}

bool Terminal::has_waiting_orders() const { return process_ != nullptr && process_->has_waiting(); }

bool Terminal::could_approve(Incarnation incarnation, std::uint32_t shard) const {
    return checking() && this->incarnation() == incarnation &&
           world_.clock(id_) < process_->core().board().shards[shard].lease_until.load();
}

Incarnation Terminal::incarnation() const {
    return process_ != nullptr ? process_->core().board().incarnation.load() : Incarnation{};
}

std::string Terminal::limit_named(const Ticket& blocked) const {
    if (process_ == nullptr || !blocked.answer) return {};
    return process_->core().checker().limit_named(blocked.order, *blocked.answer);
}

std::optional<Money> Terminal::room_left(const Ticket& blocked) const {
    if (process_ == nullptr || !blocked.answer) return std::nullopt;
    return process_->core().checker().room_left(blocked.order, *blocked.answer);
}

bool Terminal::checking() const {
    if (world_.now() < clients_away_until_) return false;
    return process_ != nullptr && (agent_only_pause_ || world_.running(id_));
}

void Terminal::poll() {
    if (process_ != nullptr && (agent_only_pause_ || world_.running(id_))) process_->poll();
}

const Ticket& Terminal::send(Order order, Duration patience, const std::string& trader) {
    if (order.venue == usual_venue && order.replaces.token == Token{} && !order.handling.is_leg())
        order.venue = draw_venue();
    if (!std::exchange(misses_a_tick_, false)) put_on_grid(order);
    order.id = checking() ? process_->next_id() : OrderId{};
    const gateway::RingRecord about{.incarnation = order.id.connection.incarnation,
                                    .sequence = order.id.sequence,
                                    .connection = order.id.connection.number,
                                    .entry = gateway::Entry::labels};
    Labels labels{.trader = trader};
    if (gives_instructions_ && !order.handling.is_leg() && order.quantity % 3 == 0) {
        labels.fields = {{RealVenue::listed_tag, "1"}};
        if (order.quantity % 9 == 0) labels.fields.push_back({RealVenue::unlisted_tag, "A1"});
    }
    if (labels != Labels{} && checking() &&
        !process_->core().checker().label(about, pack(labels))) {
        record(stand_in_, tickets_.emplace_back(Ticket{.order = order, .sent_at = world_.now()}),
               {});
        return tickets_.back();
    }
    Ticket& ticket = submit(order, patience);
    ticket.trader = trader;
    return ticket;
}

std::vector<const Ticket*> Terminal::send_spread(std::vector<Order> legs, Price net,
                                                 Duration patience) {
    make_spread(legs, net);
    const VenueId drawn = draw_venue();
    for (Order& leg : legs) leg.venue = leg.venue == usual_venue ? drawn : leg.venue;
    std::vector<const Ticket*> sent;
    sent.reserve(legs.size());
    for (const Order& leg : legs) sent.push_back(&send(leg, patience));
    poll();
    return sent;
}

// Drills draw millionths, so half of those on a fine grid go one tick further.
void Terminal::put_on_grid(Order& order) const {
    if (!firm_.is_listed(order.instrument) || order.handling.is_leg()) return;
    const TickSize tick = firm_.contract(order.instrument).tick;
    const double way =
        has_fine_prices(tick) && order.quantity % 2 == 1 ? to_double(one_tick(tick)) : 0;
    for (Price* price : {&order.price, &order.handling.stop_price}) {
        if (tick == TickSize::none || *price == market_price) continue;
        const double drawn = to_double(*price) + sign_of(order.side) * (price->is_fine() ? 0 : way);
        *price = std::max(last_on_grid(tick, order.side, drawn), one_tick(tick));
    }
}

VenueId Terminal::draw_venue() {
    return venues_ == 0 ? usual_venue : static_cast<VenueId>(world_.random().below(venues_ + 1));
}

const Ticket& Terminal::retry(const Ticket& first) {
    return submit(first.order, {}, first.replaced);
}

const Ticket& Terminal::amend(const Ticket& old, Order order, Duration patience) {
    const Answer approval = old.answer.value_or(Answer{});
    put_on_grid(order);
    order.id = checking() ? process_->next_id() : OrderId{};
    order.replaces = {approval.token, old.order.quantity};
    return submit(order, patience, {.worst_price = approval.worst_price});
}

Ticket& Terminal::submit(const Order& order, Duration patience, const Standing& replaced) {
    Ticket& ticket = tickets_.emplace_back(
        Ticket{.order = order, .sent_at = world_.now(), .replaced = replaced});
    if (checking()) {
        process_->submit(ticket, patience);
    } else {
        record(stand_in_, ticket, {});
    }
    return ticket;
}

void Terminal::cancel_all(AccountId account, InstrumentId instrument) {
    if (checking()) static_cast<void>(process_->core().checker().cancel_all(account, instrument));
}

void Terminal::cancel(const Token& token) {
    // With a full ring the order just rests on, as if the client had not tried again.
    if (checking()) std::ignore = process_->core().checker().cancel(token);
}

void Terminal::record(history::ClientLog& log, Ticket& ticket, Answer answer) {
    const Order& order = ticket.order;
    if (answer.decided_ns != 0) {
        ticket.decided_at = world_.true_time(id_, Instant{Duration(answer.decided_ns)});
        answer.decided_ns = history_ns(ticket.decided_at);
    }
    ticket.answer = answer;
    world_.narrate(
        "{}: order {}.{} account {} {:+} of {}{} replacing {}: {}{}, charge {:.2f}, token {:x}/{}",
        node_name(id_), order.id.connection.number, order.id.sequence, raw(order.account),
        signed_quantity(order.side, order.quantity), raw(order.instrument),
        order.closes ? " to close" : "", order.replaces.token.serial,
        ticket.approved() ? "approved" : name_of(answer.reason), answer.repeated ? " again" : "",
        to_double(answer.charge), raw(answer.token.incarnation), answer.token.serial);
    const venue::Script script = venue::unpack(order.venue_data);
    const std::int64_t sent_ns = history_ns(ticket.sent_at);
    log.answered(order, answer, {sent_ns, sent_ns, history_ns(world_.now())},
                 {script.life_us, static_cast<std::int32_t>(script.fill_quantity)});
}

}  // namespace headroom::sim
