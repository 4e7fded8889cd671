#include "operate/archive_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <charconv>
#include <sstream>

#include "base/system_failure.h"
#include "config/files.h"
#include "operate/table.h"
#include "operate/words.h"

namespace headroom::operate {
namespace {

constexpr std::string_view draft_ending = "-new.csv.zst";
constexpr std::string_view first_mark = "-from-";
constexpr std::string_view digest_mark = "-of-";
constexpr std::string_view read_mark = "-read-";
constexpr std::string_view list_name = ".written.csv.zst";
constexpr std::string_view skipped_frame = "P*M\x18";  // Its size follows, in four bytes.

// Takes a number off the front of the text, or gives zero.
std::uint64_t take_number(std::string_view& text, int base) {
    std::uint64_t number = 0;
    const char* end = std::from_chars(text.data(), text.data() + text.size(), number, base).ptr;
    text.remove_prefix(end - text.data());
    return number;
}

bool take(std::string_view& text, std::string_view start) {
    if (!text.starts_with(start)) return false;
    text.remove_prefix(start.size());
    return true;
}

bool is_draft(std::string_view name) {
    take(name, partial_prefix);
    const std::size_t size = name.size();
    take_number(name, 16);
    return name.size() < size && name == draft_ending;
}

}  // namespace

Result<ArchiveFolder> ArchiveFolder::open(const config::Path& folder) {
    if (auto made = config::create_folder(folder); !made) return tl::unexpected(made.error());
    ArchiveFolder opened;
    opened.path_ = folder;
    opened.lock_ = Descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!opened.lock_ || flock(opened.lock_.get(), LOCK_EX | LOCK_NB) != 0) {
        if (errno != EWOULDBLOCK) return system_failure(folder);
        return failure("{}: another `archive` is writing to it", folder.string());
    }
    std::error_code error;
    for (std::filesystem::directory_iterator at(folder, error), end; !error && at != end;
         at.increment(error)) {
        const std::string name = at->path().filename();
        is_draft(name) ? void(unlink(at->path().c_str())) : opened.note(name);
    }
    if (error) return failure("{}: {}", folder.string(), error.message());
    return opened.read_list().and_then([&] { return config::sync_path(folder); }).map([&] {
        return std::move(opened);
    });
}

// A journal that has files left goes on from the last of those, so a damaged one can be deleted.
Result<> ArchiveFolder::read_list() {
    const auto text = config::is_present(path_ / list_name).and_then([&](bool present) {
        return present ? config::read_file(path_ / list_name) : std::string();
    });
    if (!text) return tl::unexpected(text.error());
    const std::size_t frame = text->rfind(skipped_frame);
    if (frame == std::string::npos || frame + 8 > text->size()) return {};
    const auto present = paths_;
    std::istringstream lines(text->substr(frame + 8));
    for (std::string name; std::getline(lines, name);) {
        std::string_view rest = name;
        const journal::JournalId journal{take_number(rest, 16)};
        if (take(rest, read_mark)) {
            const journal::Index last = take_number(rest, 10);
            if (take(rest, digest_mark))
                note_witness(journal, {last, static_cast<std::uint32_t>(take_number(rest, 16))});
            continue;
        }
        if (present.contains(journal)) continue;
        note(name);
        listed_.insert(name);
    }
    paths_ = present;
    return {};
}

Result<> ArchiveFolder::keep_list(const Header& header) const {
    std::string names;
    for (const std::string& name : listed_) names += name + "\n";
    for (const auto& [journal, files] : paths_) {
        for (const config::Path& file : files) names += file.filename().string() + "\n";
    }
    for (const auto& [journal, last] : witnesses_) {
        names += fmt::format("{}{}{}{}{:08x}\n", id_text(raw(journal)), read_mark, last.index,
                             digest_mark, last.digest);
    }
    const config::Path table = draft({});
    return write_table(table, header, [](Table&) { return Result<>{}; })
        .and_then([&](std::uint64_t) { return config::read_file(table); })
        .and_then([&](std::string text) {
            unlink(table.c_str());
            const Buffer size = wire::encode(static_cast<std::uint32_t>(names.size()));
            text.append(skipped_frame).append(size.begin(), size.end()).append(names);
            return config::replace_file(path_ / list_name, text, config::Readers::everyone);
        });
}

void ArchiveFolder::note(const std::string& name) {
    std::string_view rest = name;
    const journal::JournalId journal{take_number(rest, 16)};
    const journal::Index last = take(rest, "-") ? take_number(rest, 10) : 0;
    if (last == 0) return;
    if (name.ends_with(".csv.zst")) paths_[journal].insert(path_ / name);
    files_[journal][last] = take(rest, first_mark) ? take_number(rest, 10) : 0;
    if (take(rest, digest_mark))
        note_witness(journal, {last, static_cast<std::uint32_t>(take_number(rest, 16))});
}

void ArchiveFolder::note_witness(journal::JournalId journal, Witness witness) const {
    if (witness.index > this->witness(journal).value_or(Witness{}).index)
        witnesses_[journal] = witness;
}

std::optional<Witness> ArchiveFolder::witness(journal::JournalId journal) const {
    const auto found = witnesses_.find(journal);
    return found != witnesses_.end() ? std::optional(found->second) : std::nullopt;
}

std::vector<Stretch> ArchiveFolder::lacking(journal::JournalId journal) const {
    std::vector<Stretch> stretches;
    journal::Index next = 1;
    if (const auto found = files_.find(journal); found != files_.end()) {
        for (const auto& [last, first] : found->second) {
            if (first > next) stretches.push_back({next, first - 1});
            next = last + 1;
        }
    }
    stretches.push_back({next, journal::index_max});
    return stretches;
}

std::vector<config::Path> ArchiveFolder::files_of(journal::JournalId journal) const {
    const auto found = paths_.find(journal);
    if (found == paths_.end()) return {};
    return {found->second.begin(), found->second.end()};
}

config::Path ArchiveFolder::draft(journal::JournalId journal) const {
    return path_ / id_text(raw(journal)).append(draft_ending);
}

Result<> ArchiveFolder::keep_draft(journal::JournalId journal, Stretch entries, bool follows,
                                   std::optional<std::uint32_t> digest) const {
    const std::string first = follows ? "" : fmt::format("{}{:012}", first_mark, entries.first);
    const std::string of = digest ? fmt::format("{}{:08x}", digest_mark, *digest) : "";
    const config::Path file = path_ / fmt::format("{}-{:012}{}{}.csv.zst", id_text(raw(journal)),
                                                  entries.last, first, of);
    if (std::rename(draft(journal).c_str(), file.c_str()) != 0) return system_failure(file);
    paths_[journal].insert(file);
    return config::sync_path(path_);
}

}  // namespace headroom::operate
