// Small nodes that use journals as gateways, ledgers and tools do, and report to a Witness.
#pragma once

#include <deque>

#include "journal/replica.h"
#include "journal/witness.h"

namespace headroom::journal {

struct Load {
    Duration interval = 2ms;
    std::size_t entry_bytes_max = 600;
    bool running = true;
};

inline Buffer make_entry(Host& host, const Load& load, std::uint64_t first_word) {
    Buffer entry = wire::encode(std::array{first_word, host.random()});
    entry.resize(entry.size() + host.random() % load.entry_bytes_max, 'H');
    return entry;
}

class WritingNode final : public Node {
public:
    WritingNode(Host& host, const Settings& settings, Incarnation incarnation, const Load& load,
                Witness& witness)
        : host_(host),
          load_(load),
          witness_(witness),
          journal_(journal_of(incarnation)),
          writer_(make_writer(host, settings, incarnation)) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        writer_->on_message(now, from, frame);
        for (; reported_ < writer_->saved(); unsaved_.pop_front()) {
            witness_.saved(journal_, ++reported_, unsaved_.front());
        }
    }

    Instant on_tick(Instant now) override {
        writer_->on_tick(now);
        if (now < append_at_) return append_at_;
        if (load_.running && unsaved_.size() < 200) {
            unsaved_.push_back(make_entry(host_, load_, appended() + 1));
            EXPECT_EQ(writer_->append(now, unsaved_.back()), appended());
        }
        return append_at_ = now + load_.interval;
    }

    [[nodiscard]] JournalId journal() const { return journal_; }
    [[nodiscard]] const Writer& writer() const { return *writer_; }
    [[nodiscard]] Index appended() const { return reported_ + unsaved_.size(); }

private:
    Host& host_;
    const Load& load_;
    Witness& witness_;
    JournalId journal_;
    std::unique_ptr<Writer> writer_;
    std::deque<Buffer> unsaved_;
    Index reported_ = 0;
    Instant append_at_;
};

// Each entry begins with a digest of all before it, so one skipped or repeated is noticed.
class ChainShard final : public StateMachine {
public:
    ChainShard(Host& host, Disk& disk, const Settings& settings, std::uint32_t node,
               std::uint32_t shard, const Load& load, Witness& witness)
        : host_(host),
          node_(node),
          shard_(shard),
          load_(load),
          witness_(witness),
          replica_(make_replica(host, disk, settings, node, shard, *this,
                                {.checkpoint_every_bytes = 64 << 10, .lag_entries_max = 500})) {}

    void apply(Instant /*now*/, Index index, Bytes entry) override {
        EXPECT_TRUE(restored_ && !leading_);
        EXPECT_EQ(word(entry, 0), digest_) << "the chain breaks at entry " << index;
        witness_.saved(journal_of_shard(shard_), index, entry);
        digest_ = word(entry, 1);
        ++applied_;
    }

    // Large enough to travel in several parts.
    [[nodiscard]] bool checkpoint_part(std::size_t part, Buffer& out) const override {
        EXPECT_TRUE(restored_ && !leading_);
        wire::put(out, digest_);
        if (part < 2) return false;
        out.resize(out.size() + (digest_ % 16 == 0 ? 1'100'000 : 100));
        return true;
    }

    void restore(Instant /*now*/, Bytes checkpoint) override {
        digest_ = checkpoint.empty() ? 0 : word(checkpoint, 0);
        EXPECT_TRUE(checkpoint.empty() || word(checkpoint, 2) == digest_);
        restored_ = true;
    }

    void on_elected(Instant /*now*/, std::uint64_t epoch) override {
        EXPECT_TRUE(restored_ && !leading_);
        witness_.elected(shard_, epoch, node_);
        leading_ = true;
    }

    void on_deposed() override {
        leading_ = restored_ = false;
        unsaved_.clear();
    }

    void on_tick(Instant now) {
        replica_->on_tick(now);
        for (; !unsaved_.empty() && unsaved_[0].index <= replica_->saved(); unsaved_.pop_front()) {
            witness_.saved(journal_of_shard(shard_), unsaved_[0].index, unsaved_[0].bytes);
        }
        if (!leading_ || !load_.running || now < append_at_ || unsaved_.size() >= 200) return;
        append_at_ = now + load_.interval;
        const Buffer entry = make_entry(host_, load_, digest_);
        digest_ = word(entry, 1);
        unsaved_.push_back({replica_->append(now, entry), entry});
    }

    [[nodiscard]] Replica& replica() { return *replica_; }
    [[nodiscard]] bool leading() const { return leading_; }
    [[nodiscard]] std::uint64_t digest() const { return digest_; }
    [[nodiscard]] std::uint64_t entries_applied() const { return applied_; }

private:
    static std::uint64_t word(Bytes bytes, std::size_t place) {
        return *wire::decode<std::uint64_t>(bytes.subspan(8 * place, 8));
    }

    Host& host_;
    std::uint32_t node_;
    std::uint32_t shard_;
    const Load& load_;
    Witness& witness_;
    std::uint64_t digest_ = 0;
    std::uint64_t applied_ = 0;
    bool restored_ = false;
    bool leading_ = false;
    std::deque<Entry> unsaved_;
    Instant append_at_;
    std::unique_ptr<Replica> replica_;
};

class LedgerNode final : public Node {
public:
    LedgerNode(Host& host, Disk& disk, const Settings& settings, std::uint32_t node,
               const Load& load, Witness& witness)
        : host_(host), settings_(settings), load_(load), witness_(witness) {
        for (std::uint32_t shard = 0; shard < settings.topology.shards; ++shard) {
            shards_.emplace_back(host, disk, settings, node, shard, load, witness);
        }
    }

    void seal(JournalId journal) {
        sealers_.try_emplace(journal, make_sealer(host_, settings_, incarnation_of(journal)));
    }

    void on_message(Instant now, NodeId from, Frame frame) override {
        for (ChainShard& shard : shards_) {
            if (shard.replica().on_message(now, from, frame)) return;
        }
        for (auto& [journal, sealer] : sealers_) {
            if (sealer->on_message(now, from, frame)) return;
        }
    }

    Instant on_tick(Instant now) override {
        for (ChainShard& shard : shards_) shard.on_tick(now);
        std::erase_if(sealers_, [&](auto& entry) {
            auto& [journal, sealer] = entry;
            sealer->on_tick(now);
            if (sealer->done()) witness_.sealed(journal, sealer->last_entry());
            return sealer->done();
        });
        return now + load_.interval;
    }

    [[nodiscard]] ChainShard& shard(std::uint32_t shard) { return shards_[shard]; }
    [[nodiscard]] bool sealing() const { return !sealers_.empty(); }

private:
    Host& host_;
    const Settings& settings_;
    const Load& load_;
    Witness& witness_;
    std::deque<ChainShard> shards_;
    std::map<JournalId, std::unique_ptr<Sealer>> sealers_;
};

// Runs one Reader, Lister or the like.
template <class Part>
class ToolNode final : public Node {
public:
    explicit ToolNode(std::unique_ptr<Part> part) : part_(std::move(part)) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        part_->on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override {
        part_->on_tick(now);
        return now + 5ms;
    }

private:
    std::unique_ptr<Part> part_;
};

}  // namespace headroom::journal
