// The requests that have been answered as pending, but that their sessions have yet to save.
//
// Only the client would know their ClOrdIDs after a crash, and it may never ask. So they are noted
// in shared memory, beside the ring. A note is struck out once its ticket is saved. So the next
// process can reject any that it finds, unless its order went ahead of that.
//
// It also has the ClOrdIDs that were checked last, for a session whose journal loses them, and how
// far each session has come in the names that it has saved ahead.
#pragma once

#include <filesystem>
#include <map>

#include "base/mapping.h"
#include "base/result.h"
#include "fix/name_spans.h"
#include "fix/ticket.h"
#include "journal/placement.h"

namespace headroom::fix {

class Notebook {
public:
    // A ticket's last leg.
    struct Note {
        std::uint64_t number = 0;
        Leg leg;
        std::string original;  // The ClOrdID that it replaces, if any.
        std::string account;
        std::string symbol;
        std::string side;
        bool went_ahead = false;
    };
    // No order has gone ahead from this place on, in the stretch that begins with this id.
    struct Mark {
        OrderId first_id;
        std::uint32_t end = 0;
    };
    struct Place {
        std::size_t line = 0;
        std::uint64_t stamp = 0;
    };

    struct Name {
        std::uint64_t stamp = 0;
        journal::JournalId session{};
        NameSpan span;
    };

    // Until then it notes nothing. Only the holder of the ring may open it.
    Result<> open(const std::filesystem::path& file);

    // A session's stamps ascend. The oldest note makes way, and one that is too long is left out.
    Place add(journal::JournalId session, std::uint64_t stamp, const StoredTicket& ticket,
              bool goes_ahead);
    void strike_out(journal::JournalId session, Place place);
    // Those that earlier processes left with a later stamp, oldest first. It gives them only once.
    std::vector<Note> take_after(journal::JournalId session, std::uint64_t stamp);

    void add_name(journal::JournalId session, std::uint64_t stamp, std::string_view name);
    [[nodiscard]] std::vector<Name> names_of(journal::JournalId session) const;

    // Before the check of each order that goes ahead. Another session's may take its place.
    void set_mark(journal::JournalId session, const Mark& mark);
    [[nodiscard]] Mark mark_of(journal::JournalId session) const;

private:
    static constexpr std::size_t lines = 8192;

    struct Line {
        std::uint64_t stamp = 0;  // Zero while it holds no note.
        journal::JournalId session{};
        std::array<std::uint8_t, 240> packed{};
    };

    struct Pages {
        std::array<Line, lines> pending;
        std::array<Name, 1 << 16> names;
        std::uint64_t names_added = 0;
        std::array<Mark, 1021> marks;
    };

    [[nodiscard]] Pages& pages() const { return *mapping_.as<Pages>(); }

    Mapping mapping_;
    std::size_t next_line_ = 0;
    Buffer room_;
    std::map<journal::JournalId, std::map<std::uint64_t, Note>> left_;
};

}  // namespace headroom::fix
