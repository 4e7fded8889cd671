#include "archive/shelves.h"

#include <fmt/core.h>

namespace headroom::archive {

using journal::DiskAction;
using journal::Lane;

Shelves::Shelves(Host& host, journal::Disk& disk)
    : host_(host),
      disk_(disk),
      write_(host, disk),
      loading_(disk.start({.action = DiskAction::list})) {}

bool Shelves::load() {
    if (!loading_) return true;
    if (refused_ || !loading_->done()) return false;
    stage_ == Stage::listing ? on_listed() : on_read();
    if (refused_ || stage_ == Stage::reading_contents) return false;
    if (unread_.empty()) {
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
    refused_ = !loading_->error.empty();
    if (refused_) host_.log(Severity::alert, fmt::format("Can't start: {}", loading_->error));
    for (const journal::FileInfo& file : loading_->files) {
        const auto number = pack_number(file.name);
        if (!number) continue;
        unread_.push_back(file);
        open_ = PackWriter(*number + 1);
    }
    stage_ = Stage::reading_offset;
}

void Shelves::on_read() {
    const journal::FileInfo& file = unread_.front();
    std::optional<Contents> contents;
    if (stage_ == Stage::reading_contents) {
        contents = read_contents(loading_->data, loading_->offset);
    } else if (const auto offset = wire::decode<std::uint64_t>(loading_->data)) {
        stage_ = Stage::reading_contents;
        loading_ = disk_.start({.lane = Lane::reads,
                                .action = DiskAction::read,
                                .file = file.name,
                                .offset = *offset,
                                .size = file.size});
        return;
    }
    if (contents) {
        for (const auto& [journal, share] : *contents) catalogs_[journal].add(share);
    } else {
        host_.log(Severity::alert,
                  fmt::format("Passing over {}: it is damaged or of another version", file.name));
    }
    unread_.pop_front();
    stage_ = Stage::reading_offset;
}

const Catalog* Shelves::find(JournalId journal) const {
    const auto found = catalogs_.find(journal);
    return found == catalogs_.end() ? nullptr : &found->second;
}

void Shelves::add(JournalId journal, Draft& draft) {
    if (!draft.empty()) catalogs_[journal].add(open_.add(journal, draft));
}

void Shelves::write_pack() {
    std::string file = pack_file(open_.number());
    write_.start({.action = DiskAction::replace, .file = std::move(file), .data = open_.finish()});
}

journal::Job Shelves::read(std::uint32_t pack, std::uint64_t offset, std::uint64_t size) {
    journal::DiskRequest request{Lane::reads, DiskAction::read, pack_file(pack), offset, size};
    const bool is_open = pack == open_.number();
    if (!is_open && !(is_writing() && pack + 1 == open_.number())) {
        return disk_.start(std::move(request));
    }
    const Bytes bytes = (is_open ? open_.bytes() : write_.data()).subspan(offset, size);
    request.data.assign(bytes.begin(), bytes.end());
    auto job = std::make_shared<journal::DiskJob>(std::move(request));
    job->finished = true;
    return job;
}

}  // namespace headroom::archive
