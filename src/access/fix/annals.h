// What a session has finished with: its ended orders, and its old reports of trades and ends.
//
// There are millions, and few are ever asked for. So they stay compressed, in *pages* that are the
// entries of a second journal. A successor trades as soon as it has read the first journal, and
// reads this one meanwhile. Only what the first has saved comes here, and that one drops nothing
// until this one has saved it.
#pragma once

#include "fix/name_spans.h"
#include "fix/page_index.h"
#include "fix/ticket.h"

namespace headroom::fix {

// How long an ended order, and so its ClOrdID, is remembered.
inline constexpr Duration memory = std::chrono::hours(24);

enum class Receipt : std::uint8_t { untold, unconfirmed, told };

// In a record, it comes before a message's fields.
struct MessageHead {
    Sequence sequence = 0;  // In the annals it goes on through resets.
    std::int64_t sent_ms = 0;
    char type = 0;
    Receipt receipt = Receipt::told;
    bool lasts = false;  // It tells of a trade or an end.
    std::array<char, 5> padding{};
};

class Annals {
public:
    struct Options {
        std::function<std::unique_ptr<SessionJournal>()> take;
        std::launch reading = std::launch::async;
        // Beyond so many orders, or four times as many messages, the oldest leave only their names.
        std::size_t orders_max = 0;
    };

    Annals(Options options, const std::int64_t& clock_ns, NameSpans& names)
        : options_(std::move(options)), clock_ns_(clock_ns), names_(names) {}

    // Each page has this record, for tools.
    void set_owner(Buffer record) { owner_ = std::move(record); }
    // True if it has more to do at once.
    bool poll();
    // Until then it finds nothing, and must be given nothing.
    [[nodiscard]] bool is_ready() const { return is_ready_; }
    [[nodiscard]] bool is_lost() const;
    [[nodiscard]] bool is_empty() const { return book_.pages.empty(); }
    // Some page could not be read.
    [[nodiscard]] bool has_gaps() const { return book_.has_gaps; }

    void add(const Ticket& ticket, Bytes record);
    void add(const MessageHead& head, std::string_view fields);
    // These give the newest record, or none. It is good until the next call.
    Bytes find(std::uint64_t number);
    Bytes find(std::string_view name);
    Bytes first_message_from(Sequence sequence);
    // The records of the newest page before this one, which becomes that page. None after the last.
    Bytes turn_back(std::uint64_t& page);

    // Sends all so far, and gives the entry that must be saved for that.
    journal::Index flush();
    [[nodiscard]] journal::Index saved() const { return is_ready_ ? journal_->saved() : 0; }
    void begin_rewrite();
    [[nodiscard]] bool is_rewriting() const { return rewrite_.has_value(); }
    [[nodiscard]] journal::Index first_needed() const;
    void drop_before(journal::Index entry);

private:
    struct Stamp {
        std::uint64_t number = 0;
        std::int64_t until_ns = 0;
    };
    struct Page {
        Stamp stamp;
        std::shared_ptr<Entry> entry;
        journal::Index sent_as = 0;  // Zero for an earlier holder's.
        Sequence last_message = 0;   // Here or before.
        std::uint32_t orders = 0;
        std::uint32_t messages = 0;
        std::vector<NameSpan> names;
    };
    struct Book {
        std::deque<Page> pages;
        PageIndex index;
        std::size_t orders = 0;
        std::size_t messages = 0;
        bool has_gaps = false;

        void add_page(Stamp stamp, std::shared_ptr<Entry> entry);
        void note_order(std::uint64_t number);
        NameSpan note_name(std::string_view name);
        void note_message(Sequence sequence);
    };
    struct Rewrite {
        journal::Index first_entry = 0;
        std::uint64_t next_page = 0;
        std::uint64_t end_page = 0;
    };

    static Book read(std::vector<Buffer> entries);
    void take();
    Entry& open_page();
    void forget_oldest();
    bool continue_rewrite();
    std::deque<Page>::iterator page_from(std::uint64_t number);
    Bytes records_of(const Page& page);
    Bytes find(std::uint64_t key, const std::function<bool(Bytes)>& is_wanted);

    Options options_;
    const std::int64_t& clock_ns_;
    NameSpans& names_;
    Buffer owner_;
    std::unique_ptr<SessionJournal> journal_;
    std::future<Book> reading_;
    bool is_ready_ = false;
    Book book_;
    bool is_last_open_ = false;
    std::uint64_t next_page_ = 1;
    journal::Index sent_ = 0;
    journal::Index rewritten_from_ = 0;
    std::deque<std::pair<journal::Index, std::shared_ptr<Entry>>> unsaved_;
    std::optional<Rewrite> rewrite_;
    std::vector<Buffer> spare_;
    std::uint64_t unpacked_page_ = 0;
    Buffer unpacked_;
};

}  // namespace headroom::fix
