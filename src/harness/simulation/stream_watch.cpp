#include "simulation/stream_watch.h"

#include "base/parse.h"
#include "protocol/labels.h"
#include "stream/merger.h"

namespace headroom::sim {
namespace {

constexpr NodeId reader_id{Role::tool, 46};
constexpr Duration catch_up_time_max = 10s;

using Serial = std::pair<Incarnation, std::uint64_t>;
Serial serial_of(const Token& token) { return {token.incarnation, token.serial}; }

}  // namespace

struct StreamWatch::Given final : stream::Sink {
    explicit Given(World& world) : world(world) {}

    void on_decision(const records::Record& record, stream::Source source) override {
        const Serial serial = serial_of(record.token);
        const bool is_new =
            seen.emplace(serial, record.kind, record.sequence, record.account, record.instrument,
                         record.side, record.quantity, record.reason)
                .second;
        if (record.kind == records::Kind::approval)
            decisions.try_emplace(serial, world.now(), source);
        if (record.reason == Reason::stale_connection) ++stale;
        if (!is_new)
            status = failure("gives the decision {:x}-{} twice", raw(serial.first), serial.second);
        if (record.kind != records::Kind::denial) return;
        const Connection connection{serial.first, record.connection};
        denials.insert({connection, record.sequence});
        const std::string note = unpack_labels(record.labels).text;
        omitted[connection] += parse_number<int>(note.substr(0, note.find(" earlier"))).value_or(0);
    }
    void on_fill(const stream::Fill& fill) override {
        if (!fills.try_emplace(fill.name(), world.now(), fill.event.quantity).second)
            status = failure("gives the fill {} twice", fill.name());
    }
    void on_gap(journal::JournalId journal) override {
        status = failure("has a gap in journal {:x}", raw(journal));
    }

    World& world;
    std::string cursor = text_of(stream::Cursor{});
    std::map<Serial, std::pair<Duration, stream::Source>> decisions;
    // A denial has the incarnation that its client named, so two may have one token, even the two
    // answers to an order and its retry.
    std::set<std::tuple<Serial, records::Kind, std::uint64_t, AccountId, InstrumentId, Side,
                        Quantity, Reason>>
        seen;
    std::size_t stale = 0;
    std::set<OrderId> denials;
    std::map<Connection, int> omitted;  // Denials that found the ring full, and are only counted.
    std::map<std::string, std::pair<Duration, Quantity>> fills;
    Result<> status;
    Duration restart_every{};
    bool has_caught_up = false;
};

class StreamWatch::Reader final : public Node {
public:
    Reader(Host& host, const Settings& settings, std::shared_ptr<Given> given)
        : host_(host), settings_(settings), given_(std::move(given)) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (merger_) merger_->on_message(now, from, frame);
    }

    Instant on_tick(Instant now) override {
        if (!merger_ || now >= restart_at_) {
            merger_ = std::make_unique<stream::Merger>(
                host_, settings_, stream::parse_cursor(given_->cursor).value());
            restart_at_ = now + given_->restart_every;
        }
        const auto taken = merger_->take(*given_, 1 << 10);
        if (!taken) given_->status = failure("fails: {}", taken.error());
        given_->cursor = text_of(merger_->cursor());
        given_->has_caught_up = merger_->has_caught_up();
        const Instant due = merger_->on_tick(now);
        return taken.value_or(0) != 0 ? now + 100us : due;
    }

private:
    Host& host_;
    Settings settings_;
    std::shared_ptr<Given> given_;
    std::unique_ptr<stream::Merger> merger_;
    Instant restart_at_;
};

StreamWatch::StreamWatch(Cluster& cluster, Duration restart_every)
    : cluster_(cluster), given_(std::make_shared<Given>(cluster.world())), id_(reader_id) {
    given_->restart_every = restart_every;
    id_.index += cluster.world().nodes().size();
    cluster.world().add(id_, [given = given_, settings = cluster.settings()](Host& host) {
        return std::make_unique<Reader>(host, settings, given);
    });
}

// A gateway that is alive has saved all of its answers. Of an ended one's, those count that came
// before any that was saved, and the approvals that an exchange took.
Result<> StreamWatch::check_decisions(Counts& counts) {
    std::map<Connection, int> omitted = given_->omitted;
    for (const Accepted& each : cluster_.accepted()) {
        if (!given_->decisions.contains(serial_of(each.token)))
            return failure("lacks {:x}-{}", raw(each.token.incarnation), each.token.serial);
    }
    for (std::uint32_t index = 0; index < cluster_.settings().topology.gateways; ++index) {
        const Terminal& gateway = cluster_.gateway(index);
        std::map<Incarnation, Duration> saved_until{{gateway.incarnation(), Duration::max()}};
        for (const Ticket& ticket : gateway.tickets()) {
            if (!ticket.answer || !ticket.approved() || ticket.answer->repeated) continue;
            const auto found = given_->decisions.find(serial_of(ticket.answer->token));
            if (found == given_->decisions.end()) continue;
            const auto [time, source] = found->second;
            counts.from_rings += source == stream::Source::ring ? 1 : 0;
            counts.from_exchanges += source == stream::Source::exchange ? 1 : 0;
            if (source != stream::Source::journal) continue;
            counts.decision_delay_max =
                std::max(counts.decision_delay_max, time - ticket.decided_at);
            Duration& until = saved_until[found->first.first];
            until = std::max(until, ticket.decided_at);
        }
        for (const Ticket& ticket : gateway.tickets()) {
            const OrderId id = ticket.order.id;
            if (!ticket.answer || ticket.answer->verdict == Verdict::refuse_unavailable ||
                ticket.decided_at >= saved_until[id.connection.incarnation]) {
                continue;
            }
            if (ticket.approved() ? !given_->decisions.contains(serial_of(ticket.answer->token))
                                  : !given_->denials.contains(id) && --omitted[id.connection] < 0) {
                return failure("lacks the answer '{}' to order {} of gateway:{}",
                               name_of(ticket.answer->reason), id.sequence, index);
            }
        }
    }
    return {};
}

Result<> StreamWatch::check_fills(Counts& counts) {
    for (const auto& [time, exchange, event] : cluster_.exchange_events()) {
        if (event.kind != venue::EventKind::fill && event.kind != venue::EventKind::bust) continue;
        const auto other = static_cast<std::uint32_t>(event.fill_id >> fill_shard_shift);
        const stream::Fill fill{
            .shard = other != 0 ? other - 1 : cluster_.whereabouts().first_shard_of(event.account),
            .exchange = exchange,
            .event = {.id = event.fill_id % (1ULL << fill_shard_shift)}};
        const auto found = given_->fills.find(fill.name());
        if (found == given_->fills.end() || found->second.second != event.quantity)
            return failure("lacks the fill {}", fill.name());
        counts.fill_delay_max = std::max(counts.fill_delay_max, found->second.first - time);
        ++counts.fills;
    }
    if (counts.fills == given_->fills.size()) return {};
    return failure("has {} fills for the exchanges' {}", given_->fills.size(), counts.fills);
}

Result<StreamWatch::Counts> StreamWatch::check(bool has_every_decision) {
    World& world = cluster_.world();
    world.kill(id_);
    given_->restart_every = catch_up_time_max;
    given_->has_caught_up = false;
    world.start(id_);
    if (!world.run_until([&] { return given_->has_caught_up; }, catch_up_time_max) &&
        given_->status)
        given_->status = failure("does not catch up");
    world.kill(id_);
    Counts counts{.stale = given_->stale, .cursor_size = given_->cursor.size()};
    return given_->status
        .and_then([&] { return has_every_decision ? check_decisions(counts) : Result<>{}; })
        .and_then([&] { return check_fills(counts); })
        .map([&] { return counts; })
        .map_error([](const std::string& cause) { return "the stream " + cause; });
}

}  // namespace headroom::sim
