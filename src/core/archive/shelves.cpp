#include "archive/shelves.h"

#include <fmt/core.h>

namespace headroom::archive {

using journal::DiskAction;
using journal::Lane;

Shelves::Shelves(Host& host, journal::Disk& disk, const Topology& topology)
    : host_(host),
      disk_(disk),
      write_(host, disk),
      loading_(disk.start({.action = DiskAction::list})),
      rereader_(host, disk, "restore that pack from a backup, or move it away"),
      kinship_(host, topology) {}

bool Shelves::load(Instant now) {
    if (!loading_) return true;
    if (!rereader_.settled(now, loading_)) return false;
    if (stage_ == Stage::listing) {
        on_listed();
    } else if (!on_read(now)) {
        return false;
    }
    if (unread_.empty()) {
        if (foreign_ != 0) {
            host_.log(
                Severity::alert,
                fmt::format("Passing over {} packs of another cluster; move them away", foreign_));
        }
        loading_.reset();
        return true;
    }
    const journal::FileInfo& file = unread_.front();
    constexpr std::uint64_t offset_bytes = sizeof(std::uint64_t);
    loading_ = disk_.start({.lane = Lane::reads,
                            .action = DiskAction::read,
                            .file = file.name,
                            .offset = file.size - std::min(file.size, offset_bytes),
                            .size = offset_bytes});
    return false;
}

void Shelves::on_listed() {
    std::map<std::uint64_t, journal::FileInfo> packs;
    for (const journal::FileInfo& file : loading_->files) {
        if (const auto number = pack_number(file.name)) packs[*number] = file;
    }
    for (const auto& [number, file] : packs) {
        numbers_.push_back(number);
        unread_.push_back(file);
    }
    open_ = PackWriter(static_cast<std::uint32_t>(numbers_.size()));
    stage_ = Stage::reading_offset;
}

bool Shelves::on_read(Instant now) {
    const journal::FileInfo& file = unread_.front();
    std::optional<PackEnd> end;
    if (stage_ == Stage::reading_contents) {
        end = read_contents(loading_->data, loading_->offset);
    } else if (const auto offset = wire::decode<std::uint64_t>(loading_->data)) {
        stage_ = Stage::reading_contents;
        loading_ = disk_.start({.lane = Lane::reads,
                                .action = DiskAction::read,
                                .file = file.name,
                                .offset = std::min(*offset, file.size),
                                .size = file.size});
        return false;
    }
    std::optional is_ours = !end || disk_.owns(end->cluster);
    if (end && end->cluster == 0 && disk_.cluster() != 0)
        is_ours = kinship_.is_ours(now, end->contents);
    if (!is_ours) return false;
    if (!*is_ours) {
        ++foreign_;
    } else if (end) {
        const auto place = static_cast<std::uint32_t>(numbers_.size() - unread_.size());
        for (auto& [journal, share] : end->contents) {
            for (Block& block : share.blocks) block.pack = place;
            catalogs_[journal].add(share);
        }
    } else {
        host_.log(Severity::alert,
                  fmt::format("Passing over {}: it is damaged or of another version", file.name));
    }
    unread_.pop_front();
    stage_ = Stage::reading_offset;
    return true;
}

const Catalog* Shelves::find(JournalId journal) const {
    const auto found = catalogs_.find(journal);
    return found == catalogs_.end() ? nullptr : &found->second;
}

void Shelves::add(JournalId journal, Draft& draft) {
    if (!draft.empty()) catalogs_[journal].add(open_.add(journal, draft));
}

void Shelves::write_pack() {
    const auto now_us = static_cast<std::uint64_t>(host_.wall_ns() / 1000);
    numbers_.push_back(numbers_.empty() ? now_us : std::max(now_us, numbers_.back() + 1));
    std::string file = pack_file(numbers_.back());
    write_.start({.action = DiskAction::replace,
                  .file = std::move(file),
                  .data = open_.finish(disk_.cluster())});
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

void Shelves::alert_unreadable(std::uint32_t pack, const journal::DiskJob& read) {
    if (!unreadable_.insert(pack).second) return;
    host_.log(Severity::alert,
              fmt::format("Can't read the archive; if it lasts, restore the pack from a backup: {}",
                          read.error.empty() ? read.file + " is damaged" : read.error));
}

}  // namespace headroom::archive
