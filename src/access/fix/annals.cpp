#include "fix/annals.h"

#include "base/invariant.h"
#include "fix/ticket_records.h"

namespace headroom::fix {
namespace {

using State = SessionJournal::State;

// A look at one takes about 20 us.
constexpr std::size_t page_bytes = 32 << 10;
constexpr journal::Index rewritten_ahead_max = 16;
constexpr std::size_t messages_per_order = 4;

}  // namespace

void Annals::Book::add_page(Stamp stamp, std::shared_ptr<Entry> entry) {
    const Sequence last = pages.empty() ? 0 : pages.back().last_message;
    pages.push_back({.stamp = stamp, .entry = std::move(entry), .last_message = last});
}

void Annals::Book::note_order(std::uint64_t number) {
    ++orders, ++pages.back().orders;
    index.add(number, pages.back().stamp.number);
}

NameSpan Annals::Book::note_name(std::string_view name) {
    index.add(fingerprint_of(name), pages.back().stamp.number);
    const NameSpan span = NameSpan::of(name);
    std::vector<NameSpan>& spans = pages.back().names;
    const auto same =
        std::ranges::find(spans.end() - std::min<std::ptrdiff_t>(std::ssize(spans), 8), spans.end(),
                          span.stem, &NameSpan::stem);
    if (same == spans.end()) return spans.emplace_back(span);
    *same = {span.stem, std::min(same->low, span.low), std::max(same->high, span.high)};
    return span;
}

void Annals::Book::note_message(Sequence sequence) {
    ++messages, ++pages.back().messages;
    pages.back().last_message = sequence;
}

// A rewrite repeats pages, among newer ones.
Annals::Book Annals::read(std::vector<Buffer> entries) {
    Book book;
    Buffer plain;
    std::map<std::uint64_t, std::pair<Stamp, Buffer*>> in_order;
    for (Buffer& entry : entries) {
        const auto note = [&](Kind kind, Bytes record) {
            const auto stamp = kind == Kind::page ? wire::decode<Stamp>(record) : std::nullopt;
            if (stamp) in_order[stamp->number] = {*stamp, &entry};
        };
        book.has_gaps |= !unpack(entry, plain) || !for_each_record(records_in(plain), note);
    }
    for (const auto& [number, page] : in_order) {
        std::ignore = unpack(*page.second, plain);
        book.add_page(page.first, std::make_shared<Entry>(Entry{{}, std::move(*page.second)}));
        for_each_record(records_in(plain), [&](Kind kind, Bytes record) {
            if (kind == Kind::ticket) {
                book.note_order(number_in(record));
                for_each_name(record, [&](std::string_view name) { book.note_name(name); });
            } else if (MessageHead head; kind == Kind::message && wire::take(record, head)) {
                book.note_message(head.sequence);
            }
        });
    }
    return book;
}

// Its last holder lets go once it finds that it has lost the first journal.
void Annals::take() {
    if (!reading_.valid()) {
        if (!journal_ || journal_->state() > State::held) journal_ = options_.take();
        if (journal_->state() != State::held) return;
        reading_ = std::async(options_.reading, read, journal_->take_earlier());
    }
    if (reading_.wait_for(0s) == std::future_status::timeout) return;
    book_ = reading_.get();
    if (!is_empty()) next_page_ = book_.pages.back().stamp.number + 1;
    is_ready_ = true;
}

bool Annals::is_lost() const { return is_ready_ && journal_->state() != State::held; }

bool Annals::poll() {
    if (!is_ready_) take();
    for (; !unsaved_.empty() && unsaved_.front().first <= saved(); unsaved_.pop_front()) {
        Buffer plain = std::exchange(unsaved_.front().second->plain, {});
        if (spare_.size() < 64) spare_.push_back(std::move(plain));
    }
    if (book_.pages.size() > std::size_t{is_last_open_}) {
        const Page& oldest = book_.pages.front();
        if (oldest.stamp.until_ns < clock_ns_ ||
            book_.orders - oldest.orders >= options_.orders_max ||
            book_.messages - oldest.messages >= messages_per_order * options_.orders_max) {
            forget_oldest();
            return true;
        }
    }
    return rewrite_ && continue_rewrite();
}

void Annals::forget_oldest() {
    const Page& page = book_.pages.front();
    if (page.stamp.until_ns >= clock_ns_) {
        for (const NameSpan& span : page.names) names_.forget(span, page.stamp.until_ns);
    }
    book_.orders -= page.orders;
    book_.messages -= page.messages;
    book_.index.drop_before(page.stamp.number + 1);
    book_.pages.pop_front();
}

Entry& Annals::open_page() {
    if (is_last_open_ && book_.pages.back().entry->plain.size() >= page_bytes) flush();
    if (!std::exchange(is_last_open_, true)) {
        auto entry = std::make_shared<Entry>();
        if (!spare_.empty()) entry->plain.swap(spare_.back()), spare_.pop_back();
        entry->begin(true);
        entry->add(Kind::owner, owner_);
        book_.add_page({next_page_++}, std::move(entry));
    }
    book_.pages.back().stamp.until_ns = clock_ns_ + memory.count();
    return *book_.pages.back().entry;
}

journal::Index Annals::flush() {
    if (!std::exchange(is_last_open_, false)) return sent_;
    Page& page = book_.pages.back();
    page.entry->add(Kind::page, bytes_of(page.stamp));
    page.entry->end_batch();
    unsaved_.emplace_back(page.sent_as = ++sent_, page.entry);
    journal_->append(page.entry);
    return sent_;
}

void Annals::add(const Ticket& ticket, Bytes record) {
    open_page().add(Kind::ticket, record);
    book_.note_order(ticket.number);
    for (const std::string& name : ticket.names) {
        names_.add(book_.note_name(name), ticket.changed_ns + memory.count());
    }
}

// The last holder may have added it already.
void Annals::add(const MessageHead& head, std::string_view fields) {
    if (!is_empty() && head.sequence <= book_.pages.back().last_message) return;
    open_page().add(Kind::message, bytes_of(head), bytes_of(fields));
    book_.note_message(head.sequence);
}

std::deque<Annals::Page>::iterator Annals::page_from(std::uint64_t number) {
    return std::ranges::partition_point(
        book_.pages, [&](const Page& page) { return page.stamp.number < number; });
}

Bytes Annals::records_of(const Page& page) {
    if (!page.entry->plain.empty()) return page.entry->records();
    if (std::exchange(unpacked_page_, page.stamp.number) != page.stamp.number) {
        INVARIANT(unpack(page.entry->packed, unpacked_).has_value());
    }
    return records_in(unpacked_);
}

Bytes Annals::find(std::uint64_t key, const std::function<bool(Bytes)>& is_wanted) {
    Bytes found;
    for (const std::uint64_t number : book_.index.find(key)) {
        const auto page = page_from(number);
        if (page == book_.pages.end() || page->stamp.number != number) continue;
        for_each_record(records_of(*page), [&](Kind kind, Bytes record) {
            if (kind == Kind::ticket && is_wanted(record)) found = record;
        });
        if (!found.empty()) break;
    }
    return found;
}

Bytes Annals::find(std::uint64_t number) {
    return find(number, [&](Bytes record) { return number_in(record) == number; });
}

Bytes Annals::find(std::string_view name) {
    if (!names_.may_have(name)) return {};
    return find(fingerprint_of(name), [&](Bytes record) {
        bool has_it = false;
        for_each_name(record, [&](std::string_view each) { has_it |= each == name; });
        return has_it;
    });
}

Bytes Annals::first_message_from(Sequence sequence) {
    Bytes found;
    auto page = std::ranges::partition_point(
        book_.pages, [&](const Page& each) { return each.last_message < sequence; });
    while (page != book_.pages.end() && page->messages == 0) ++page;
    if (page == book_.pages.end()) return found;
    for_each_record(records_of(*page), [&](Kind kind, Bytes record) {
        if (kind != Kind::message || !found.empty()) return;
        if (wire::decode<Sequence>(record.first(sizeof sequence)) >= sequence) found = record;
    });
    return found;
}

Bytes Annals::turn_back(std::uint64_t& page) {
    const auto later = page_from(page);
    if (later == book_.pages.begin()) return {};
    page = std::prev(later)->stamp.number;
    return records_of(*std::prev(later));
}

void Annals::begin_rewrite() {
    if (is_ready_ && !rewrite_) rewrite_ = {.first_entry = flush() + 1, .end_page = next_page_};
}

bool Annals::continue_rewrite() {
    if (sent_ - saved() >= rewritten_ahead_max) return false;
    const auto page = page_from(rewrite_->next_page);
    if (page == book_.pages.end() || page->stamp.number >= rewrite_->end_page) {
        rewritten_from_ = std::exchange(rewrite_, std::nullopt)->first_entry;
    } else {
        rewrite_->next_page = page->stamp.number + 1;
        ++sent_;
        journal_->append(page->entry);
    }
    return true;
}

journal::Index Annals::first_needed() const {
    if (!is_ready_) return 0;
    return is_empty() ? sent_ + 1 : std::max(rewritten_from_, book_.pages.front().sent_as);
}

void Annals::drop_before(journal::Index entry) {
    if (entry != 0) journal_->drop_before(entry);
}

}  // namespace headroom::fix
