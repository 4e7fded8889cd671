#include "archive/shelves.h"

#include <fmt/core.h>

namespace headroom::archive {

using journal::DiskAction;
using journal::Lane;

Shelves::Shelves(Host& host, journal::Disk& disk, const Topology& topology,
                 std::size_t chapter_blocks)
    : host_(host),
      disk_(disk),
      chapter_blocks_(chapter_blocks),
      write_(host, disk),
      listing_(disk.start({.action = DiskAction::list})),
      rereader_(host, disk, "see to the archiver's disk"),
      kinship_(host, topology) {}

bool Shelves::load(Instant now) {
    if (listing_) {
        if (!rereader_.settled(now, listing_)) return false;
        on_listed();
    } else if (reading_) {
        chapters_.on_tick(now);
        if (!reading_->finish(now) || !take_in(now, reading_->end())) return false;
        reading_.reset();
        ++packs_read_;
    } else {
        return true;
    }
    if (packs_read_ < numbers_.size()) {
        reading_.emplace(host_, disk_, file_of(packs_read_));
        return false;
    }
    if (!foreign_.empty()) {
        host_.log(Severity::alert,
                  fmt::format("Passing over {} packs of another cluster; move them away",
                              foreign_.size()));
    }
    remove_unused_chapters();
    repeat_cuts();
    return true;
}

void Shelves::on_listed() {
    const journal::Job job = std::move(listing_);
    std::map<std::uint64_t, std::uint64_t> sizes;
    for (const journal::FileInfo& file : job->files) {
        if (const auto number = pack_number(file.name)) sizes[*number] = file.size;
        chapters_.on_listed(file.name);
    }
    for (const auto& [number, size] : sizes) {
        numbers_.push_back(number);
        sizes_.push_back(size);
    }
    open_ = PackWriter(static_cast<std::uint32_t>(numbers_.size()));
}

bool Shelves::take_in(Instant now, std::optional<PackEnd>& end) {
    if (!end) {
        host_.log(Severity::alert,
                  fmt::format("Passing over {}: it is damaged or of another version",
                              file_of(packs_read_).name));
        return true;
    }
    const std::optional<bool> is_ours = end->cluster == 0 && disk_.cluster() != 0
                                            ? kinship_.is_ours(now, end->contents)
                                            : disk_.owns(end->cluster);
    if (is_ours == false) foreign_.insert(packs_read_);
    if (is_ours != true) return is_ours.has_value();
    for (auto& [journal, share] : end->contents) {
        for (Block& block : share.blocks) block.pack = static_cast<std::uint32_t>(packs_read_);
        take_repeated_cuts(journal, share);
        enter(journal, share);
        close_chapter(journal);
    }
    return true;
}

// Each counts only once, since entries are sound again if the keepers' folders are put back.
void Shelves::take_repeated_cuts(JournalId journal, Share& share) {
    const auto is_repeated = [](const Block& each) { return each.count == 0 && each.epoch != 0; };
    Catalog& catalog = catalogs_[journal];
    for (const Block& cut : share.blocks) {
        if (!is_repeated(cut) || !given_up_.emplace(journal, cut.first, cut.epoch).second) continue;
        const Catalog::Stretch* next = catalog.stretch_from(cut.first);
        if (next != nullptr && catalog.epoch_at(std::max(next->first, cut.first)) == cut.epoch)
            catalog.add({{cut}});
    }
    std::erase_if(share.blocks, is_repeated);
}

void Shelves::repeat_cuts() {
    for (const auto& [journal, first, epoch] : given_up_) open_.add_cut(journal, first, epoch);
}

// A gateway's journal needs no repeats: every listing tells of its seal.
void Shelves::cut(JournalId journal, Index first) {
    for (const Epoch epoch : catalog(journal).epochs_from(first)) {
        if (journal::is_shard(journal)) given_up_.emplace(journal, first, epoch);
    }
    catalogs_[journal].add(open_.add_cut(journal, first));
}

void Shelves::enter(JournalId journal, const Share& share) {
    Catalog& catalog = catalogs_[journal];
    catalog.add(share);
    for (const Block& block : share.blocks) {
        const Catalog::Stretch* around = catalog.stretch_from(block.first);
        if (around != nullptr && around->chapter != 0)
            later_copies_[{journal, block.first}] = block;
    }
}

// All of the journal's blocks must be in packs that have their names.
void Shelves::close_chapter(JournalId journal) {
    catalogs_[journal].close_chapter(chapter_blocks_, [this](Catalog::Chapter chapter) {
        return chapters_.store(std::move(chapter));
    });
}

void Shelves::remove_unused_chapters() {
    std::set<std::uint64_t> used;
    for (const auto& [journal, catalog] : catalogs_) {
        for (const auto* at = catalog.stretch_from(0); at != nullptr;
             at = catalog.stretch_from(at->end))
            used.insert(at->chapter);
    }
    chapters_.remove_all_but(used);
}

void Shelves::forget_before(const std::map<JournalId, Index>& firsts) {
    for (const auto& [journal, first] : firsts) {
        Catalog& catalog = catalogs_[journal];
        for (const auto* at = catalog.stretch_from(0); at != nullptr && at->end <= first;
             at = catalog.stretch_from(at->end)) {
            chapters_.remove(at->chapter);
        }
        catalog.forget_before(first);
        if (catalog.empty()) catalogs_.erase(journal);
    }
}

const Catalog& Shelves::catalog(JournalId journal) const {
    static const Catalog none;
    const auto found = catalogs_.find(journal);
    return found == catalogs_.end() ? none : found->second;
}

Shelves::Found Shelves::find(Instant now, JournalId journal, Index next,
                             const journal::Sieve& sieve) {
    using State = Found::State;
    for (const Catalog& whole = catalog(journal);;) {
        if (!sieve.empty()) next = whole.sift(next, sieve);
        const Catalog::Stretch* stretch = whole.stretch_from(next);
        if (stretch == nullptr) return {State::gap, next};
        if (stretch->first > next) return {State::gap, next, stretch->first};
        const auto [part, has_failed] = stretch->chapter == 0
                                            ? Chapters::Opened{&whole}
                                            : chapters_.open(now, stretch->chapter);
        if (part == nullptr) return {has_failed ? State::unreadable : State::reading, next};
        if (!sieve.empty())
            next =
                std::min({part->sift(next, sieve), stretch->end, std::max(next, whole.newest())});
        if (next == stretch->end) continue;
        Block block = part->block_from(next).value_or(Block{});
        if (const auto copy = later_copies_.find({journal, block.first});
            copy != later_copies_.end() && copy->second.epoch == block.epoch &&
            copy->second.end() > next) {
            block = copy->second;
        }
        // A restore may have replaced the end of a chapter.
        if (stretch->chapter != 0)
            block.count = std::min<Index>(block.count, stretch->end - block.first);
        return {.state = State::block, .next = next, .block = block};
    }
}

void Shelves::add(JournalId journal, Draft& draft) {
    if (draft.empty()) return;
    enter(journal, open_.add(journal, draft));
    in_open_pack_.insert(journal);
}

bool Shelves::finish_write(Instant now) {
    chapters_.on_tick(now);
    return write_.finish(now);
}

void Shelves::write_pack() {
    const auto now_us = static_cast<std::uint64_t>(host_.wall_ns() / 1000);
    numbers_.push_back(numbers_.empty() ? now_us : std::max(now_us, numbers_.back() + 1));
    std::string file = pack_file(numbers_.back());
    write_.start({.action = DiskAction::replace,
                  .file = std::move(file),
                  .data = open_.finish(disk_.cluster())});
    sizes_.push_back(write_.data().size());
    repeat_cuts();
    for (const JournalId journal : std::exchange(in_open_pack_, {})) close_chapter(journal);
}

journal::Job Shelves::read(std::uint32_t pack, std::uint64_t offset, std::uint64_t size,
                           bool shuns_cache) {
    const bool is_open = pack == open_.number();
    journal::DiskRequest request{Lane::reads, DiskAction::read,
                                 is_open ? "" : pack_file(numbers_[pack]), offset, size};
    request.shuns_cache = shuns_cache;
    if (!is_open && !(is_writing() && pack + 1 == open_.number())) {
        return disk_.start(std::move(request));
    }
    const Bytes bytes = (is_open ? open_.bytes() : write_.data()).subspan(offset, size);
    request.data.assign(bytes.begin(), bytes.end());
    auto job = std::make_shared<journal::DiskJob>(std::move(request));
    job->finished = true;
    return job;
}

void Shelves::note_unreadable(JournalId journal, const Block& block, const journal::DiskJob& read) {
    // It may have expired during the read.
    if (catalog(journal).epoch_at(block.end() - 1) != block.epoch) return;
    unreadable_[{journal, block.first}] = block;
    if (!alerted_.insert(block.pack).second) return;
    host_.log(Severity::alert,
              fmt::format("Can't read the archive; unless its entries are copied again, restore "
                          "the pack from a backup: {}",
                          read.error.empty() ? read.file + " is damaged" : read.error));
}

}  // namespace headroom::archive
