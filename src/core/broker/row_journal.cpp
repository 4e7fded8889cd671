#include "broker/row_journal.h"

#include <zstd.h>

#include "base/invariant.h"

namespace headroom::broker {
namespace {

constexpr std::uint8_t format = 6;
// Rows are mostly zeros and repeats, so even the quickest level leaves little.
constexpr int compression_level = -1;
// A restart reads all that is not dropped.
constexpr std::size_t growth_before_round_min = 16 << 20;
// One old entry holds on to a whole segment of every gateway's records.
constexpr Duration round_every = 60s;

}  // namespace

class RowJournal::Codec {
public:
    Bytes pack(Bytes plain) {
        room_.resize(std::max(room_.size(), ZSTD_compressBound(plain.size())));
        const std::size_t size = ZSTD_compressCCtx(packer_.get(), room_.data(), room_.size(),
                                                   plain.data(), plain.size(), compression_level);
        INVARIANT(ZSTD_isError(size) == 0);
        return {room_.data(), size};
    }

    std::optional<Bytes> unpack(Bytes packed) {
        const std::size_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
        if (size > UINT32_MAX) return std::nullopt;
        room_.resize(std::max(room_.size(), size));
        const std::size_t found =
            ZSTD_decompressDCtx(unpacker_.get(), room_.data(), size, packed.data(), packed.size());
        return found == size ? std::optional(Bytes(room_.data(), size)) : std::nullopt;
    }

private:
    std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> packer_{ZSTD_createCCtx(), ZSTD_freeCCtx};
    std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> unpacker_{ZSTD_createDCtx(),
                                                                   ZSTD_freeDCtx};
    Buffer room_;
};

RowJournal::RowJournal(Host& host, const Settings& settings, Seat seat)
    : host_(host),
      seat_(seat),
      tenure_(host, settings, journal::journal_of_adapter(seat.exchange), seat.is_standby ? 1 : 0,
              /*may_begin=*/true),
      codec_(std::make_unique<Codec>()),
      joiner_(format) {
    tenure_.stand_by(silence_max);
    tenure_.allow_bid(!seat.is_standby);
}

RowJournal::~RowJournal() = default;

bool RowJournal::on_message(Instant now, NodeId from, Frame frame) {
    if (frame.type != RivalState::type)
        return state_ <= State::held && tenure_.on_message(now, from, frame);
    if (const auto rival = wire::decode<RivalState>(frame.body)) on_rival(now, from, *rival);
    return true;
}

// Only the holder can pass a kill's cancels on, so it stays while nobody can replace it.
void RowJournal::on_rival(Instant now, NodeId from, RivalState rival) {
    rival_follows_until_ = rival.is_following ? now + silence_max : now;
    if (seat_.is_standby) host_.send(from, RivalState{state_ == State::following});
}

void RowJournal::on_tick(Instant now) {
    if (state_ > State::held) return;
    tenure_.on_tick(now);
    if (state_ == State::following) {
        if (tenure_.state() == journal::Tenure::State::held) state_ = State::held;
        if (!read()) state_ = State::damaged;
        tenure_.allow_bid(!seat_.is_standby || rows_.bytes() != 0);
        round_due_ = now + round_every;
    }
    if (seat_.has_rival && !seat_.is_standby && now >= rival_due_) {
        rival_due_ = now + silence_max / 5;
        host_.send({Role::standby, seat_.exchange}, RivalState{state_ == State::following});
    }
    const bool is_cut_off = now >= rival_follows_until_ && state_ == State::held &&
                            seat_.has_rival && tenure_.unanswered_for() > silence_max;
    if (is_cut_off || tenure_.state() == journal::Tenure::State::lost) state_ = State::lost;
    if (state_ != State::held) return;
    for (; !unsaved_.empty() && unsaved_.front() <= tenure_.saved(); ++saved_) unsaved_.pop_front();
    if (entries_ != 0) shorten(now);
}

bool RowJournal::read() {
    if (tenure_.take_loss()) rows_ = {}, joiner_ = journal::BatchJoiner(format);
    for (const Buffer& entry : tenure_.take_earlier()) {
        const Result<Bytes> batch = joiner_.take(entry);
        if (batch && batch->empty()) continue;
        const std::optional<Bytes> changes = batch ? codec_->unpack(*batch) : std::nullopt;
        if (!changes || !rows_.apply(*changes)) return false;
        growth_ += changes->size();
    }
    return true;
}

void RowJournal::append(Instant now, Bytes changes) {
    if (state_ != State::held) return;
    write(now, changes);
    unsaved_.push_back(entries_);
    growth_ += changes.size();
}

void RowJournal::write(Instant now, Bytes changes) {
    const Bytes packed = codec_->pack(changes);
    for (Bytes rest = packed; !rest.empty(); ++entries_) {
        const std::size_t size = std::min(rest.size(), journal::batch_part_bytes);
        Buffer entry = wire::encode(
            journal::BatchPart{format, rest.size() == packed.size(), size == rest.size()});
        wire::put_bytes(entry, rest.data(), size);
        tenure_.append(now, entry);
        rest = rest.subspan(size);
    }
    INVARIANT(rows_.apply(changes));
}

void RowJournal::shorten(Instant now) {
    if (!round_) {
        if (tenure_.is_rewrite_wanted()) round_due_ = std::min(round_due_, now + silence_max);
        if (now < round_due_ && growth_ < std::max(growth_before_round_min, 2 * rows_.bytes()))
            return;
        rows_.begin_round();
        round_ = {.first = entries_ + 1};
        growth_ = 0;
    }
    if (tenure_.saved() < round_->last_slice) return;
    if (round_->is_whole) {
        tenure_.drop_before(round_->first);
        round_.reset();
        round_due_ = now + round_every;
        return;
    }
    Changes slice;
    round_->is_whole = rows_.continue_round(slice);
    if (!slice.bytes().empty()) write(now, slice.bytes());
    // The rows that it passed over are in the entries up to here.
    if (!slice.bytes().empty() || round_->is_whole) round_->last_slice = entries_;
}

}  // namespace headroom::broker
