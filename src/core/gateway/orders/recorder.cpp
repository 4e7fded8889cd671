#include "gateway/orders/recorder.h"

#include "journal/attestation.h"
#include "protocol/labels.h"

namespace headroom::gateway {
namespace {
constexpr std::size_t entry_bytes_enough = 64 << 10;
// More than can wait for an answer. Only labels whose orders never came pile up beyond that.
constexpr std::size_t awaiting_max = 1 << 16;
}  // namespace

Recorder::Recorder(Host& host, const Settings& settings, Incarnation incarnation, Ring& ring,
                   Board& board, GatewayView& counts)
    : host_(host),
      topology_(settings.topology),
      incarnation_(incarnation),
      ring_(ring),
      board_(board),
      counts_(counts),
      writer_(journal::make_writer(host, settings, incarnation)),
      gather_max_(settings.answer_when == AnswerWhen::recorded ? 8 * settings.tick : Duration{}),
      is_shadow_(settings.shadow),
      appended_serial_(ring.tail()),
      added_serial_(ring.tail()),
      noted_serial_(ring.tail()),
      clients_(std::bit_ceil(settings.connections_max)) {
    entry_.begin(incarnation_);
}

bool Recorder::on_message(Instant now, NodeId from, Frame frame) {
    if (!writer_->on_message(now, from, frame)) return false;
    note_progress(now);
    return true;
}

void Recorder::note_prices() {
    const std::uint64_t end = std::min(ring_.head(), added_serial_ + prices_noted_max);
    noted_serial_ = std::max(noted_serial_, added_serial_);
    while (noted_serial_ < end) {
        const std::uint64_t batch_end = std::min(end, noted_serial_ + tuning::batch_max);
        const auto each_line = [&](auto visit) {
            for (std::uint64_t position = noted_serial_; position < batch_end; ++position) {
                const std::uint32_t index = index_of(ring_.at(position).instrument);
                if (index < board_.instruments.size()) visit(board_.instruments[index]);
            }
        };
        for (std::uint64_t next = noted_serial_; next < batch_end; ++next) ring_.prefetch(next);
        each_line([](const InstrumentLine& line) { prefetch_to_read(&line); });
        each_line(
            [&](const InstrumentLine& line) { prefetch_item(board_.moves.exact, line.slot); });
        for (; noted_serial_ < batch_end; ++noted_serial_) {
            noted_prices_[noted_serial_ % prices_noted_max] = price_for(ring_.at(noted_serial_));
        }
    }
}

// The prices that an earlier incarnation saw are gone.
Price Recorder::price_for(const RingRecord& answer) const {
    const std::uint32_t index = index_of(answer.instrument);
    if (answer.entry > Entry::held_approval || answer.incarnation != incarnation_ ||
        answer.reason == Reason::unknown_instrument ||
        index >= board_.instrument_count.load(std::memory_order_relaxed)) {
        return market_price;
    }
    return board_.moves.exact[board_.instruments[index].slot.load(std::memory_order_relaxed)];
}

void Recorder::add(std::uint64_t serial, const RingRecord& record) {
    added_serial_ = serial;
    if (record.entry == Entry::held_approval && record.incarnation == incarnation_) {
        held_.insert(serial);
    }
    if (record.entry == Entry::release || record.entry == Entry::withdrawal) {
        held_.erase(record.related);
    }
    if (record.entry == Entry::withdrawal) {
        entry_.add({.kind = records::Kind::voided, .token = {record.incarnation, record.related}});
    }
    if (record.entry == Entry::answer || record.entry == Entry::held_approval) {
        add_answer(serial, record);
    } else if (record.entry == Entry::blocker) {
        ring_.text_at(serial - 1).copy(reinterpret_cast<char*>(&blocker_), sizeof blocker_);
    } else if (record.entry == Entry::labels) {
        keep_labels(serial, record);
    } else if (record.entry == Entry::cancel_labels) {
        std::string packed = ring_.text_at(serial - 1);
        const bool is_passed = record.incarnation == incarnation_ && concerns_venue(packed);
        cancel_labels_ = {record.sequence, is_passed ? packed : std::string()};
        other_cancel_labels_ = {{record.incarnation, record.sequence},
                                concerns_venue(packed) ? packed : std::string()};
        entry_.add({.kind = records::Kind::cancel_request,
                    .token = {record.incarnation, record.sequence},
                    .account = record.account,
                    .instrument = record.instrument,
                    .labels = std::move(packed)});
    }
}

void Recorder::keep_labels(std::uint64_t serial, const RingRecord& record) {
    std::string packed = ring_.text_at(serial - 1);
    if (record.sequence != 0) {
        if (awaiting_.size() == awaiting_max) awaiting_.erase(awaiting_.begin());
        awaiting_[{{record.incarnation, record.connection}, record.sequence}] = std::move(packed);
    } else {
        const Labels labels = unpack_labels(packed);
        clients_[record.connection & (clients_.size() - 1)] = {
            {record.incarnation, record.connection}, labels.client, labels.trader};
    }
    has_labels_ = true;
}

std::string Recorder::take_labels(const RingRecord& answer) {
    venue_labels_.clear();
    const Connection connection{answer.incarnation, answer.connection};
    const Client& client = clients_[connection.number & (clients_.size() - 1)];
    const auto own = awaiting_.extract({connection, answer.sequence});
    std::string packed = own ? std::move(own.mapped()) : std::string();
    if (client.connection == connection && !client.trader.empty() && trader_in(packed).empty()) {
        Labels labels = unpack_labels(packed);
        labels.trader = client.trader;
        packed = pack(labels);
    }
    if (passes_all_labels_ || concerns_venue(packed)) venue_labels_ = packed;
    if (is_shadow_ && answer.venue_data != 0) {
        // The trial's report matches orders by the firm's name for them.
        Labels labels = unpack_labels(packed);
        if (labels.cl_ord_id.empty()) labels.cl_ord_id = std::to_string(answer.venue_data);
        packed = pack(labels);
    }
    return with_client(client.connection == connection ? client.name : std::string_view(), packed);
}

void Recorder::add_answer(std::uint64_t serial, const RingRecord& record) {
    answer_.kind = record.approves() ? records::Kind::approval : records::Kind::denial;
    answer_.reason = record.reason;
    answer_.blocker = std::exchange(blocker_, {});
    answer_.venue = raw(record.venue);
    answer_.side = record.side;
    answer_.is_market = record.is_market;
    answer_.short_sale = record.short_sale;
    answer_.token = {record.incarnation, serial, record.unit_charge};
    answer_.connection = record.connection;
    answer_.sequence = record.sequence;
    answer_.account = full_id(record.account, record.generation);
    answer_.instrument = record.instrument;
    answer_.quantity = record.quantity;
    answer_.price = record.price;
    answer_.replaces = record.related;
    answer_.charge = record.charge;
    answer_.wall_us = (nanos(record.decided) + wall_offset_ns_) / 1000;
    answer_.handling = record.has_handling ? ring_.handling_at(serial - 1) : Handling{};
    const Price market = serial <= noted_serial_ ? noted_prices_[(serial - 1) % prices_noted_max]
                                                 : price_for(record);
    answer_.market.emplace(market);
    if (market == market_price) answer_.market.reset();
    if (has_labels_ || is_shadow_) answer_.labels = take_labels(record);
    entry_.add(answer_);
}

void Recorder::add(const Report& report) {
    report_.report = report.kind;
    report_.token = report.token;
    report_.quantity = report.quantity;
    report_.price = report.price;
    report_.cause = report.cause();
    report_.asker = report.asker;
    entry_.add(report_);
    // The exchanges' windows together hold more reports than an entry can.
    if (entry_.size() > journal::entry_bytes_max / 8) flush(flushed_at_, added_serial_);
}

void Recorder::flush(Instant now, std::uint64_t serial) {
    flushed_at_ = now;
    // While an entry is on its way the next one grows, so busy keepers get fewer and larger ones.
    const bool due = unsaved_.empty() || now - unsaved_.back().appended >= gather_max_ ||
                     entry_.size() > entry_bytes_enough;
    if (due && (serial > appended_serial_ || entry_.size() > sizeof(records::EntryHeader) ||
                owes_first_entry())) {
        const Bytes bytes = entry_.finish(held_.empty() ? serial : *held_.begin() - 1,
                                          (nanos(now) + wall_offset_ns_) / 1000);
        counts_.journal_bytes += bytes.size();
        unsaved_.push_back({writer_->append(now, bytes), serial, now});
        appended_serial_ = serial;
        entry_.begin(incarnation_);
    }
    writer_->on_tick(now);
    if (ring_.last_saver() != incarnation_) attest_predecessor(now);
}

// Even with no orders, so that the ring has a saved entry to attest. Only a shard that has leased
// to this incarnation would ever seal its journal.
bool Recorder::owes_first_entry() const {
    return ring_.last_saver() != incarnation_ && unsaved_.empty() &&
           board_.shards.front().lease_until.load(std::memory_order_relaxed) != Instant{};
}

void Recorder::attest_predecessor(Instant now) {
    if (now < attest_at_ || ring_.last_saver() == Incarnation{}) return;
    attest_at_ = now + journal::attest_interval;
    journal::attest(host_, topology_, journal::journal_of(ring_.last_saver()),
                    {journal::first_epoch, 1});
}

void Recorder::note_progress(Instant now) {
    const auto copied =
        std::partition_point(unsaved_.begin(), unsaved_.end(),
                             [&](const Unsaved& each) { return each.index <= writer_->copied(); });
    if (copied != unsaved_.begin()) publish(board_.copied_serial, std::prev(copied)->serial);
    for (; !unsaved_.empty() && unsaved_.front().index <= writer_->saved(); unsaved_.pop_front()) {
        count_duration(counts_.saved_ns, now - unsaved_.front().appended);
        ring_.set_tail(unsaved_.front().serial);
        if (unsaved_.front().index == 1) ring_.set_last_saver(incarnation_);
    }
}

Duration Recorder::backlog(Instant now) const {
    return unsaved_.empty() ? Duration{} : now - unsaved_.front().appended;
}

}  // namespace headroom::gateway
