#include "lookup/trail.h"

namespace headroom::lookup {
namespace {

const Placed* row_for(const std::vector<Placed>& rows, AccountId account) {
    const auto found = std::ranges::lower_bound(rows, account, {}, &Placed::account);
    return found != rows.end() && found->account == account ? &*found : nullptr;
}

// Each leg's drop copies number their fills anew.
records::Dropped numbered(records::Dropped dropped, std::size_t leg) {
    for (DropEvent& event : dropped.events) {
        if (event.kind == DropKind::fill) event.id |= leg << fill_shard_shift;
    }
    return dropped;
}

class TrailReader final : public journal::Reader {
public:
    TrailReader(OpenReader open, const Trail& trail, journal::Sieve sieve)
        : open_(std::move(open)), sieve_(std::move(sieve)), splicer_(trail) {
        open_leg();
    }

    bool on_message(Instant now, NodeId from, Frame frame) override {
        return reader_->on_message(now, from, frame);
    }
    void on_tick(Instant now) override { reader_->on_tick(now); }

    // A damaged entry is given as it is, for the caller to find so.
    std::optional<journal::Entry> next() override {
        std::optional<journal::Entry> entry = reader_->next();
        if (!entry) return entry;
        const std::size_t leg = splicer_.leg();
        if (!splicer_.has_account()) skipped_losses_ = reader_->losses();
        if (auto spliced = splicer_.splice(entry->bytes)) entry->bytes = std::move(*spliced);
        if (splicer_.leg() != leg) {
            losses_ += reader_->losses() - skipped_losses_;
            has_sifted_ = has_sifted();
            open_leg();
        }
        return entry;
    }

    [[nodiscard]] bool at_end() const override {
        return splicer_.is_on_last_leg() && reader_->at_end();
    }
    // What a receiver has lost from before the adoption is no part of the trail.
    [[nodiscard]] std::size_t losses() const override {
        return losses_ + (splicer_.has_account() ? reader_->losses() - skipped_losses_ : 0);
    }
    [[nodiscard]] bool has_sifted() const override { return has_sifted_ || reader_->has_sifted(); }
    [[nodiscard]] bool has_forked() const override { return reader_->has_forked(); }
    [[nodiscard]] Duration stalled_for() const override { return reader_->stalled_for(); }

private:
    void open_leg() {
        reader_ = open_(journal::journal_of_shard(splicer_.shard()), 1, sieve_);
        skipped_losses_ = 0;
    }

    OpenReader open_;
    journal::Sieve sieve_;
    Splicer splicer_;
    std::unique_ptr<journal::Reader> reader_;
    std::size_t losses_ = 0;  // These two are of earlier legs.
    bool has_sifted_ = false;
    std::size_t skipped_losses_ = 0;
};

}  // namespace

void Custody::take(const records::MovesRestated& record) {
    if (!joined_) {
        at_joining_ = record.rows;
        for (const Placed& row : record.rows) shards_at_joining_ |= 1U << row.shard % shards_max;
        releases_.clear();
        releases_before_seal_ = 0;
    }
    if (!sealed_) at_seal_ = record.rows;
}

void Custody::take(const records::AccountsReleased& record) {
    releases_.push_back(record);
    if (!sealed_) releases_before_seal_ = releases_.size();
}

bool Custody::follow(AccountId account, Trail& trail, std::uint32_t& moves) const {
    const Placed* row = row_for(at_joining_, account);
    if (row != nullptr && row->moves > moves) {
        trail = {row->shard};
        moves = row->moves;
        return true;
    }
    for (const records::AccountsReleased& release : releases_) {
        row = row_for(release.rows, account);
        if (row == nullptr || row->moves <= moves) continue;
        trail.hops.push_back({release.receiver, release.number});
        moves = row->moves;
        return true;
    }
    return false;
}

std::vector<Trail> Custody::beyond(const Trail& trail) const {
    std::vector<Trail> all;
    for (std::uint32_t left = shards_at_joining_; left != 0; left &= left - 1)
        all.push_back({static_cast<std::uint32_t>(std::countr_zero(left))});
    for (const auto& release : releases_)
        all.emplace_back(trail).hops.push_back({release.receiver, release.number});
    return all;
}

std::uint32_t Custody::shard_at_seal(AccountId account, std::uint32_t first_shard) const {
    const Placed* row = row_for(at_seal_, account);
    return row != nullptr ? row->shard : first_shard;
}

bool Custody::was_sealed_before(Hop hop) const {
    return std::ranges::none_of(std::span(releases_).first(releases_before_seal_),
                                [&](const auto& each) {
                                    return Hop{each.receiver, each.number} == hop;
                                });
}

Result<Buffer> Splicer::splice(Bytes entry) {
    using namespace records;
    Buffer out{shard_format};
    const std::size_t leg = leg_;
    const auto visit = [&]<class Record>(const Record& record) {
        if (leg_ != leg) return;
        if constexpr (std::is_same_v<Record, AccountsAdopted>) {
            has_account_ = has_account_ || record.number == trail_.hops[leg - 1].number;
        } else if constexpr (std::is_same_v<Record, AccountsReleased>) {
            if (is_on_last_leg()) return put_record(out, record);
            if (!has_account_ || Hop{record.receiver, record.number} != trail_.hops[leg]) return;
            has_account_ = false;
            ++leg_;
        } else if constexpr (std::is_same_v<Record, Dropped>) {
            if (has_account_) put_record(out, numbered(record, leg));
        } else if constexpr (std::is_same_v<Record, EventsPassed>) {
            if (leg == 0) put_record(out, record);
            if (has_account_ && leg != 0)
                put_record(out,
                           numbered({record.exchange, record.events, 1, record.wall_ns}, leg - 1));
        } else if constexpr (std::is_same_v<Record, Joined>) {
            put_record(out, record);
        } else if constexpr (std::is_same_v<Record, Sealed> || std::is_same_v<Record, Command>) {
            if (has_account_) put_record(out, record);
        }
    };
    return for_each_record(entry, visit).map([&] { return std::move(out); });
}

std::unique_ptr<journal::Reader> open_trail(const OpenReader& open, const Trail& trail,
                                            journal::Sieve sieve) {
    if (trail.hops.empty())
        return open(journal::journal_of_shard(trail.first_shard), 1, std::move(sieve));
    return std::make_unique<TrailReader>(open, trail, std::move(sieve));
}

}  // namespace headroom::lookup
