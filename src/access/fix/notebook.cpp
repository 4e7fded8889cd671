#include "fix/notebook.h"

#include <fcntl.h>

#include <atomic>
#include <cstring>

#include "fix/packing.h"

namespace headroom::fix {

Result<> Notebook::open(const std::filesystem::path& file) {
    constexpr std::size_t bytes = sizeof(Pages);
    const Descriptor descriptor(
        ::open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
    if (!descriptor) return failure("can't open {}: {}", file.string(), last_error());
    if (const int error = posix_fallocate(descriptor.get(), 0, bytes))
        return failure("can't make room for {}: {}", file.string(), std::strerror(error));
    mapping_ = Mapping(descriptor, bytes, PROT_READ | PROT_WRITE, MAP_POPULATE);
    if (!mapping_) return failure("can't map {}: {}", file.string(), last_error());
    for (const Line& line : pages().pending) {
        if (line.stamp == 0) continue;
        Unpacker take{line.packed};
        Note note;
        take(note);
        if (take.is_sound) left_[line.session][line.stamp] = std::move(note);
    }
    return {};
}

Notebook::Place Notebook::add(journal::JournalId session, std::uint64_t stamp,
                              const StoredTicket& ticket, bool goes_ahead) {
    if (!mapping_) return {};
    static const std::string none;
    Packer put(room_);  // In the order of Note.
    put(ticket.number);
    put(ticket.legs.back());
    put(ticket.replacing ? ticket.in_force().name : none);
    put(ticket.account);
    put(ticket.symbol);
    put(ticket.side);
    put(goes_ahead);
    Line& line = pages().pending[next_line_];
    if (put.bytes().size() > line.packed.size()) return {};
    // The process may end between any two stores.
    line.stamp = 0;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    line.session = session;
    std::ranges::copy(put.bytes(), line.packed.begin());
    std::atomic_signal_fence(std::memory_order_seq_cst);
    line.stamp = stamp;
    return {std::exchange(next_line_, (next_line_ + 1) % lines), stamp};
}

void Notebook::strike_out(journal::JournalId session, Place place) {
    if (place.stamp == 0) return;
    Line& line = pages().pending[place.line];
    if (line.stamp == place.stamp && line.session == session) line.stamp = 0;
}

std::vector<Notebook::Note> Notebook::take_after(journal::JournalId session, std::uint64_t stamp) {
    std::vector<Note> notes;
    const auto left = left_.extract(session);
    if (!left) return notes;
    for (auto next = left.mapped().upper_bound(stamp); next != left.mapped().end(); ++next)
        notes.push_back(std::move(next->second));
    return notes;
}

void Notebook::add_name(journal::JournalId session, std::uint64_t stamp, std::string_view name) {
    if (!mapping_) return;
    auto& names = pages().names;
    names[pages().names_added++ % names.size()] = {stamp, session, NameSpan::of_only(name)};
}

// A mark that is half written has the right end, or an id that is no stretch's of this session.
void Notebook::set_mark(journal::JournalId session, const Mark& mark) {
    if (!mapping_) return;
    Mark& kept = pages().marks[raw(session) % pages().marks.size()];
    if (kept.first_id != mark.first_id) kept.first_id.sequence = 0;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    kept.end = mark.end;
    kept.first_id.connection = mark.first_id.connection;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    kept.first_id.sequence = mark.first_id.sequence;
}

Notebook::Mark Notebook::mark_of(journal::JournalId session) const {
    return mapping_ ? pages().marks[raw(session) % pages().marks.size()] : Mark{};
}

std::vector<Notebook::Name> Notebook::names_of(journal::JournalId session) const {
    std::vector<Name> own;
    if (!mapping_) return own;
    std::ranges::copy_if(pages().names, std::back_inserter(own),
                         [&](const Name& name) { return name.session == session; });
    return own;
}

}  // namespace headroom::fix
