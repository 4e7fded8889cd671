#include "gateway/recorder.h"

namespace headroom::gateway {
namespace {
constexpr std::size_t entry_bytes_enough = 64 << 10;
}

Recorder::Recorder(Host& host, const Settings& settings, Incarnation incarnation, Ring& ring,
                   Board& board, GatewayView& counts)
    : incarnation_(incarnation),
      ring_(ring),
      board_(board),
      counts_(counts),
      writer_(journal::make_writer(host, settings, incarnation)),
      gather_max_(settings.answer_when == AnswerWhen::recorded ? 8 * settings.tick : Duration{}),
      appended_serial_(ring.tail()) {
    entry_.begin(incarnation_);
}

bool Recorder::on_message(Instant now, NodeId from, Frame frame) {
    if (!writer_->on_message(now, from, frame)) return false;
    note_progress(now);
    return true;
}

void Recorder::add(std::uint64_t serial, const RingRecord& record) {
    if (record.entry == Entry::held_approval && record.incarnation == incarnation_) {
        held_.insert(serial);
    }
    if (record.entry == Entry::release || record.entry == Entry::withdrawal) {
        held_.erase(record.related);
    }
    if (record.entry == Entry::withdrawal) {
        entry_.add({.kind = records::Kind::voided, .token = {record.incarnation, record.related}});
    }
    if (record.entry != Entry::answer && record.entry != Entry::held_approval) return;
    entry_.add({.kind = record.approves() ? records::Kind::approval : records::Kind::denial,
                .reason = record.reason,
                .side = record.side,
                .is_market = record.is_market,
                .short_sale = record.short_sale,
                .token = {record.incarnation, serial, record.unit_charge},
                .connection = record.connection,
                .sequence = record.sequence,
                .account = record.account,
                .instrument = record.instrument,
                .quantity = record.quantity,
                .price = record.price,
                .replaces = record.related,
                .charge = record.charge,
                .wall_us = (nanos(record.decided) + wall_offset_ns_) / 1000,
                .handling = record.has_handling ? ring_.handling_at(serial - 1) : Handling{}});
}

void Recorder::add(const Report& report) {
    entry_.add({.kind = records::Kind::report,
                .report = report.kind,
                .token = report.token,
                .quantity = report.quantity,
                .price = report.price});
}

void Recorder::flush(Instant now, std::uint64_t serial) {
    // While an entry is on its way the next one grows, so busy keepers get fewer and larger ones.
    const bool due = unsaved_.empty() || now - unsaved_.back().appended >= gather_max_ ||
                     entry_.size() > entry_bytes_enough;
    if (due && (serial > appended_serial_ || entry_.size() > sizeof(records::EntryHeader))) {
        const Bytes bytes = entry_.finish(held_.empty() ? serial : *held_.begin() - 1,
                                          (nanos(now) + wall_offset_ns_) / 1000);
        counts_.journal_bytes += bytes.size();
        unsaved_.push_back({writer_->append(now, bytes), serial, now});
        appended_serial_ = serial;
        entry_.begin(incarnation_);
    }
    writer_->on_tick(now);
}

void Recorder::note_progress(Instant now) {
    const auto copied =
        std::partition_point(unsaved_.begin(), unsaved_.end(),
                             [&](const Unsaved& each) { return each.index <= writer_->copied(); });
    if (copied != unsaved_.begin()) publish(board_.copied_serial, std::prev(copied)->serial);
    for (; !unsaved_.empty() && unsaved_.front().index <= writer_->saved(); unsaved_.pop_front()) {
        count_duration(counts_.saved_ns, now - unsaved_.front().appended);
        ring_.set_tail(unsaved_.front().serial);
    }
}

Duration Recorder::backlog(Instant now) const {
    return unsaved_.empty() ? Duration{} : now - unsaved_.front().appended;
}

}  // namespace headroom::gateway
