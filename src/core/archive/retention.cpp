#include "archive/retention.h"

namespace headroom::archive {
namespace {

using journal::DiskAction;
using Expired = std::vector<std::pair<JournalId, Index>>;

constexpr const char* expired_file = "expired";
constexpr int gap_max_in_pack_ages = 10;

}  // namespace

Retention::Retention(Host& host, journal::Disk& disk, Shelves& shelves, const ArchiverSizes& sizes)
    : host_(host),
      disk_(disk),
      shelves_(shelves),
      keep_for_(sizes.keep_for),
      gap_max_(gap_max_in_pack_ages * sizes.pack_age_max),
      loading_(disk.start({.action = DiskAction::read, .file = expired_file, .size = UINT32_MAX})),
      rereader_(host, disk, "delete that file, which loses no record") {}

bool Retention::load(Instant now) {
    if (!loading_) return true;
    if (!rereader_.settled(now, loading_)) return false;
    const journal::Job job = std::move(loading_);
    const auto record = journal::parse_record(job->data, 0);
    if (record && record->header.saved == disk_.cluster()) {
        const Expired all = wire::decode<Expired>(record->payload).value_or(Expired{});
        expired_.insert(all.begin(), all.end());
    }
    return true;
}

Index Retention::expired(JournalId journal) const {
    const auto found = expired_.find(journal);
    return found == expired_.end() ? 0 : found->second;
}

Duration Retention::gap_after(std::size_t pack) const {
    const std::uint64_t micros = shelves_.numbers()[pack + 1] - shelves_.numbers()[pack];
    return static_cast<std::int64_t>(std::min<std::uint64_t>(micros, gap_max_ / 1us)) * 1us;
}

// The pack goes before the note of it is written, which a full disk would otherwise have no room
// for. Without the note, a journal is at worst copied back, and kept for another period.
bool Retention::expire(const Contents& contents, const Needless& needless) {
    std::map<JournalId, Index> firsts;
    for (const auto& [journal, share] : contents) {
        for (const Block& block : share.blocks) {
            // A cut may have voided only its end.
            Index end = block.end();
            while (end > block.first && shelves_.catalog(journal).epoch_at(end - 1) != block.epoch)
                --end;
            if (end == block.first) continue;
            if (journal::is_shard(journal) && !needless(journal, end - 1)) return false;
            firsts[journal] = std::max(firsts[journal], end);
        }
    }
    shelves_.forget_before(firsts);
    removal_.start({.action = DiskAction::remove, .file = shelves_.file_of(oldest_).name});
    for (const auto& [journal, first] : firsts) {
        expired_[journal] = std::max(expired_[journal], first - 1);
        has_news_ = true;
    }
    return true;
}

void Retention::write_note(Instant now) {
    note_.finish(now);
    if (note_.busy() || !std::exchange(has_news_, false)) return;
    journal::DiskRequest request{.action = DiskAction::replace, .file = expired_file};
    journal::put_record(request.data,
                        {.kind = journal::RecordKind::expired, .saved = disk_.cluster()},
                        wire::encode(Expired(expired_.begin(), expired_.end())));
    note_.start(std::move(request));
}

void Retention::on_tick(Instant now, const Needless& needless) {
    if (keep_for_ == Duration{}) return;
    write_note(now);
    removal_.finish(now);
    while (newest_ + 1 < shelves_.numbers().size()) age_ += gap_after(newest_++);
    if (removal_.busy() || age_ <= keep_for_) return;
    if (!reader_) reader_.emplace(host_, disk_, shelves_.file_of(oldest_));
    if (!reader_->finish(now)) return;
    // One that is damaged, or may be another cluster's, is left to the operator.
    const std::optional<PackEnd>& end = reader_->end();
    if (end && !shelves_.is_foreign(oldest_) && !expire(end->contents, needless)) return;
    reader_.reset();
    age_ -= gap_after(oldest_++);
}

}  // namespace headroom::archive
