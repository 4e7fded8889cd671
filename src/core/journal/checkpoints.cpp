#include "journal/checkpoints.h"

#include <fmt/core.h>

#include <cstring>

namespace headroom::journal {

namespace {
constexpr std::size_t part_bytes = 1 << 20;
constexpr std::uint64_t checkpoint_bytes_max = 1ULL << 31;
constexpr Duration reply_timeout = 100ms;
constexpr int retries_max = 5;
constexpr std::uint64_t saved_one_in = 8;
// A standby falls behind the journal while it drafts, so a large state's later parts go together.
constexpr std::size_t single_parts = 128;
constexpr std::size_t later_parts_per_call = 64;
}  // namespace

Checkpoints::Checkpoints(Host& host, Disk& disk, const Topology& topology, std::uint32_t node,
                         std::uint32_t shard, Lane saving_lane)
    : host_(host),
      disk_(disk),
      shard_(shard),
      saving_lane_(saving_lane),
      file_(fmt::format("shard-{}.checkpoint", shard)),
      rereader_(host, disk, "the books come from another ledger, or from the journal") {
    for (std::uint32_t rank = 0; rank < topology.replicas(); ++rank) {
        const std::uint32_t peer = topology.ledger_of(shard, rank);
        if (peer != node) peers_.push_back({Role::ledger, peer});
    }
    read(file_);
}

void Checkpoints::read(std::string file) {
    reading_ = disk_.start(
        {.action = DiskAction::read, .file = std::move(file), .size = checkpoint_bytes_max});
}

Bytes Checkpoints::state() const {
    return record_ ? record().subspan(sizeof(RecordHeader)) : Bytes{};
}

bool Checkpoints::draft(Index index, const Replayer& state, std::size_t bytes_expected) {
    if (!drafting()) {
        // Growing would copy it all at once. Pages that are never written cost nothing.
        if (draft_.capacity() <= record().size() * 5 / 4)
            draft_.reserve(std::max(2 * record().size(), bytes_expected));
        wire::put(draft_, RecordHeader{.kind = RecordKind::checkpoint,
                                       .journal = journal_of_shard(shard_),
                                       .index = index,
                                       .saved = disk_.cluster()});
    }
    while (!state.checkpoint_part(parts_drafted_++, draft_)) {
        if (parts_drafted_ < single_parts || parts_drafted_ % later_parts_per_call == 0)
            return false;
    }
    close_record(draft_, 0);
    index_ = index;
    const auto last = record_;
    keep(std::exchange(draft_, {}));
    // Touching new pages costs more than the encoding, so the last one's memory is used again.
    const bool is_being_saved = job_ && last.get() == &job_->data;
    if (last && !is_being_saved) draft_ = std::move(*last);
    drop_draft();
    return true;
}

void Checkpoints::drop_draft() {
    draft_.clear();
    parts_drafted_ = 0;
}

// A checkpoint shortens a replay and lets the journal be trimmed, so nothing waits for it. Peers
// ask for the one in memory, and the disk's matters only when all of them have restarted, so most
// are never written.
void Checkpoints::keep(Buffer record) {
    if ((kept_++ % saved_one_in != 0 && !must_save_) || !may_save()) {
        record_ = std::make_shared<Buffer>(std::move(record));
    } else {
        job_ = disk_.start({.lane = saving_lane_,
                            .action = DiskAction::replace,
                            .file = file_,
                            .data = std::move(record)});
        record_ = {job_, &job_->data};
        saving_ = index_;
        must_save_ = false;
    }
}

bool Checkpoints::adopt(Bytes record, bool is_vouched_for) {
    const auto parsed = parse_record(record, 0);
    if (!parsed || parsed->size() != record.size() || parsed->header.version != format_version ||
        parsed->header.kind != RecordKind::checkpoint ||
        parsed->header.journal != journal_of_shard(shard_)) {
        host_.log(Severity::warning,
                  fmt::format("Ignoring {}: it is damaged or of another version", file_));
        return false;
    }
    if (parsed->header.saved == 0 && disk_.cluster() != 0 && !is_vouched_for) {
        has_unnamed_ = true;
        host_.log(Severity::warning,
                  fmt::format("Not using {}: it names no cluster. The books come from another "
                              "ledger, or from the journal",
                              file_));
        return false;
    }
    if (!disk_.owns(parsed->header.saved)) {
        host_.log(Severity::alert, fmt::format("Ignoring {}: it is another cluster's", file_));
        return false;
    }
    if (parsed->header.index <= index_) return false;
    index_ = parsed->header.index;
    return true;
}

// After a failure the peers are asked meanwhile.
void Checkpoints::finish_reading(Instant now) {
    if (!reading_ || !reading_->done()) return;
    saved_at_ = now;
    const bool has_failed = reading_->worth_repeating();
    if (rereader_.settled(now, reading_)) on_read(std::exchange(reading_, nullptr));
    if (stage_ != Stage::reading || (reading_ && !has_failed)) return;
    stage_ = Stage::starting;
    for (const auto& [asker, query] : std::exchange(early_queries_, {})) answer(asker, query);
}

// An operator vouches for a checkpoint that names no cluster by renaming it.
void Checkpoints::on_read(const Job& job) {
    const bool is_vouched_for = job->file != file_;
    if (job->absent && !is_vouched_for && disk_.owner().predates_ids) {
        return read(fmt::format("shard-{}.vouched", shard_));
    }
    if (job->absent || !adopt(job->data, is_vouched_for)) return;
    if (is_vouched_for) {
        const std::uint64_t cluster = disk_.cluster();
        std::memcpy(job->data.data() + offsetof(RecordHeader, saved), &cluster, sizeof cluster);
        close_record(job->data, 0);
    }
    record_ = {job, &job->data};
    on_disk_ = index_;
}

bool Checkpoints::discard() {
    record_.reset();
    index_ = saving_ = 0;
    stage_ = Stage::idle;
    if (job_ && job_->done() && job_->action == DiskAction::remove && job_->error.empty()) {
        job_.reset();
        on_disk_ = 0;
    } else if (job_ ? job_->done() : on_disk_ != 0) {
        job_ = disk_.start({.action = DiskAction::remove, .file = file_});
    }
    return !job_;
}

void Checkpoints::search() {
    if (stage_ == Stage::idle) stage_ = Stage::starting;
}

void Checkpoints::widen_search(const Settings& settings, NodeId self) {
    peers_.clear();
    for (std::uint32_t peer = 0; peer < settings.topology.ledgers; ++peer)
        peers_.push_back({Role::ledger, peer});
    for (std::uint32_t peer = 0; peer < settings.archivers; ++peer)
        peers_.push_back({Role::archiver, peer});
    std::erase(peers_, self);
}

void Checkpoints::on_tick(Instant now) {
    finish_reading(now);
    if (job_ && job_->done()) {
        const Job job = std::move(job_);
        saved_at_ = now;
        if (job->error.empty()) {
            on_disk_ = saving_;
        } else {
            host_.log(Severity::warning, fmt::format("Can't save a checkpoint: {}", job->error));
        }
    }
    if (stage_ == Stage::starting) {
        stage_ = Stage::asking;
        client_ = host_.random();
        deadline_ = now + reply_timeout;
        answers_ = 0;
        retries_ = 0;
        offered_ = index_;
        for (const NodeId peer : peers_) host_.send(peer, CheckpointQuery{client_, shard_});
    }
    if (stage_ == Stage::asking && (answers_ == peers_.size() || now >= deadline_)) {
        stage_ = offered_ > index_ ? Stage::pulling : Stage::idle;
        pulled_.clear();
        if (stage_ == Stage::pulling) pull(now);
    } else if (stage_ == Stage::pulling && now >= deadline_) {
        if (++retries_ > retries_max) return void(stage_ = Stage::starting);
        pull(now);
    }
}

void Checkpoints::pull(Instant now) {
    deadline_ = now + reply_timeout;
    host_.send(source_, CheckpointQuery{client_, shard_, offered_, pulled_.size()});
}

bool Checkpoints::on_message(Instant now, NodeId from, Frame frame) {
    if (frame.type == CheckpointQuery::type) {
        const auto query = wire::decode<CheckpointQuery>(frame.body);
        if (!query || query->shard != shard_) return false;
        answer(from, *query);
        return true;
    }
    return dispatch_reply<CheckpointPart>(
        host_, client_, frame, [&](const CheckpointPart& part) { on_part(now, from, part); });
}

void Checkpoints::answer(NodeId from, const CheckpointQuery& query) {
    // "None" would let the asker go on as if this node had none.
    if (stage_ == Stage::reading) return void(early_queries_[from] = query);
    CheckpointPart part{query.client, index_, record().size(), query.offset, on_disk_};
    if (query.index == index_ && query.offset < record().size()) {
        const Bytes rest = record().subspan(query.offset);
        wire::put_bytes(part.bytes, rest.data(), std::min(rest.size(), part_bytes));
    }
    host_.send(from, part);
}

void Checkpoints::on_part(Instant now, NodeId from, const CheckpointPart& part) {
    if (stage_ == Stage::asking) {
        ++answers_;
        if (part.index <= offered_ || part.size > checkpoint_bytes_max) return;
        offered_ = part.index;
        source_ = from;
        pulled_.reserve(part.size);
    }
    if (stage_ != Stage::pulling || from != source_ || part.offset != pulled_.size()) return;
    if (part.index != offered_) return void(stage_ = Stage::starting);
    pulled_.insert(pulled_.end(), part.bytes.begin(), part.bytes.end());
    retries_ = 0;
    if (pulled_.size() < part.size) return pull(now);
    stage_ = Stage::idle;
    if (adopt(pulled_, false)) keep(std::exchange(pulled_, {}));
}

}  // namespace headroom::journal
