// A leader's way to act: it records changes, and speaks only once they are saved.
#pragma once

#include <deque>

#include "journal/journal.h"
#include "ledger/books/books.h"
#include "ledger/failover/activity.h"
#include "ledger/failover/detour.h"

namespace headroom::ledger {

class Office {
public:
    Office(Host& host, const Settings& settings, std::uint32_t shard, std::uint64_t epoch,
           Books& books, Activity& activity, journal::Replica& replica)
        : host(host),
          settings(settings),
          shard(shard),
          epoch(epoch),
          books(books),
          routes(books.exchanges()),
          books_(books),
          activity_(activity),
          replica_(replica) {}

    // The books change at once, and the record is saved with the next entry.
    template <class Record>
    void commit(const Record& record) {
        require_entry();
        records::put_record(entry_, record);
        activity_.apply(books_, record);
        if constexpr (std::is_same_v<Record, Command>) routes.resize(books.exchanges());
    }
    // Makes the next entry exist even with no record in it. A deposed leader can't save it, so it
    // can't send what comes after.
    void require_entry() {
        if (entry_.empty()) entry_.push_back(records::shard_format);
    }
    // Call it before a gateway's Joined or Sealed.
    void restate_moves() {
        if (books.moves().count != 0) commit(records::MovesRestated{books.placement().rows()});
    }
    void append(Instant now);
    std::vector<AccountId> take_rebacked() { return books_.take_rebacked(); }
    // Whoever commits in a loop calls this, so that no entry outgrows the journal's limit.
    void append_if_large(Instant now) {
        if (entry_.size() > journal::entry_bytes_max / 8) append(now);
    }

    // Sends once everything committed so far is saved.
    template <class Message>
    void send(NodeId to, const Message& message) {
        Batch& batch = open_batch();
        const std::size_t start = batch.bytes.size();
        wire::put(batch.bytes, message);
        batch.messages.push_back({to, Message::type, start, batch.bytes.size() - start});
    }
    // To all of its replicas, of which only the leader listens.
    template <class Message>
    void tell_shard(std::uint32_t other, const Message& message) {
        for (std::uint32_t rank = 0; rank < settings.topology.replicas(); ++rank)
            send({Role::ledger, settings.topology.ledger_of(other, rank)}, message);
    }
    // Also by the exchange's detour, if it has one. Whatever goes this way must be safe to repeat.
    template <class Message>
    void tell_exchange(std::uint32_t index, const Message& message) {
        if (books.is_retired(index)) return;
        send({Role::exchange, index}, message);
        if (const auto standby = routes[index].standby) {
            send({Role::ledger, *standby},
                 DetouredRequest{index, Message::type, wire::encode(message)});
        }
    }
    // These two are for cancels. See DatedCancel.
    template <class Cancel>
    void send_to_exchange(std::uint32_t index, const Cancel& cancel) {
        tell_exchange(index, DatedCancel{routes[index].clock, Cancel::type, wire::encode(cancel)});
    }
    template <class Cancel>
    void send_to_exchanges(const Cancel& cancel) {
        for (std::uint32_t index = 0; index < routes.size(); ++index)
            send_to_exchange(index, cancel);
    }
    void trace(const Trace& event) { open_batch().traces.push_back(event); }
    // Sends what has been waiting for entries that are now saved.
    void release();

    [[nodiscard]] journal::Index appended() const { return appended_; }
    [[nodiscard]] journal::Index saved() const { return replica_.saved(); }
    [[nodiscard]] bool is_saved(journal::Index index) const { return index <= replica_.saved(); }

    Host& host;
    const Settings& settings;
    const std::uint32_t shard;
    const std::uint64_t epoch;  // It grows with each election and each move.
    const Books& books;
    std::vector<ExchangeRoute> routes;           // DropCopies keeps these two current.
    std::uint32_t exchanges_heard = UINT32_MAX;  // One bit for each.

private:
    struct Queued {
        NodeId to;
        MessageType type = 0;
        std::size_t start = 0;
        std::size_t size = 0;
    };
    struct Batch {
        journal::Index index = 0;
        std::vector<Trace> traces;
        std::vector<Queued> messages;
        Buffer bytes;
    };

    static constexpr journal::Index unappended = UINT64_MAX;

    Batch& open_batch();

    Books& books_;
    Activity& activity_;
    journal::Replica& replica_;
    Buffer entry_;
    journal::Index appended_ = replica_.saved();
    std::deque<Batch> batches_;
};

}  // namespace headroom::ledger
