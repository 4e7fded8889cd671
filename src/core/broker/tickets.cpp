#include "broker/tickets.h"

#include <fmt/compile.h>

#include <cctype>
#include <charconv>

#include "base/invariant.h"
#include "base/prefetch.h"
#include "broker/trades.h"
#include "protocol/tagged_serial.h"

namespace headroom::broker {
namespace {

constexpr std::string_view letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
constexpr std::size_t books_letters = 6;
constexpr std::size_t drawn_letters = 4;
// With a tag, the serial is in this base, so that a name still fits in twenty characters.
constexpr std::size_t tag_letters = 5;
constexpr int tagged_base = 36;

std::string lengthened(std::string text, std::size_t size, std::uint64_t number) {
    for (; text.size() < size; number /= letters.size()) text += letters[number % letters.size()];
    return text;
}

std::string with_signature(std::string_view drawn) {
    return lengthened(std::string(drawn), books_letters, Trades::key_of(drawn));
}

bool is_letter(char each) { return each >= 'A' && each <= 'Z'; }

// Zero if what follows these letters of a name does not begin with one.
std::uint64_t read_tag(std::string_view books, std::string_view rest) {
    if (rest.size() <= tag_letters ||
        !std::ranges::all_of(rest.substr(0, tag_letters), is_letter) ||
        books != with_signature(books.substr(0, drawn_letters)))
        return 0;
    std::uint64_t tag = 0;
    for (std::size_t at = tag_letters; at-- > 0;) tag = tag * letters.size() + (rest[at] - 'A');
    return tag + 1;
}

}  // namespace

std::optional<RequestName> RequestName::parse(std::string_view id) {
    RequestName name{id.substr(0, books_letters)};
    if (id.size() <= books_letters || id[books_letters] != '-' ||
        !std::ranges::all_of(name.books, is_letter))
        return {};
    const char* end = id.data() + id.size();
    const std::string_view rest = id.substr(books_letters + 1);
    const std::uint64_t tag = read_tag(name.books, rest);
    auto read = tag == 0
                    ? std::from_chars(rest.data(), end, name.number)
                    : std::from_chars(rest.data() + tag_letters, end, name.number, tagged_base);
    if (tag_in(name.number) != 0) return {};
    name.number = with_tag(name.number, tag);
    if (std::uint32_t version = 0; read.ec == std::errc{} && read.ptr != end && *read.ptr == '-') {
        read = std::from_chars(read.ptr + 1, end, version);
        name.version = version;
    }
    return read.ec == std::errc{} && read.ptr == end ? std::optional(name) : std::nullopt;
}

std::string RequestName::draw_books(std::uint64_t random) {
    return with_signature(lengthened({}, drawn_letters, random));
}

bool RequestName::is_signed(std::string_view id) {
    return parse(id) && id.starts_with(with_signature(id.substr(0, drawn_letters)));
}

// Version 1 kept one BOOKS for good, which the oldest ticket has for as long as any does.
bool Tickets::is_an_adapters(std::string_view id) const {
    const auto name = RequestName::parse(id);
    return RequestName::is_signed(id) || (name && name->books == oldest_books_);
}

std::string RequestName::text() const {
    std::array<char, 64> text;
    char* end = fmt::format_to(text.data(), FMT_COMPILE("{}-"), books.substr(0, books_letters));
    if (const std::uint64_t tag = tag_in(number); tag == 0) {
        end = fmt::format_to(end, FMT_COMPILE("{}"), number);
    } else {
        char* digits = std::ranges::copy(lengthened({}, tag_letters, tag - 1), end).out;
        end = std::to_chars(digits, text.data() + text.size(), serial_in(number), tagged_base).ptr;
        for (; digits != end; ++digits) *digits = static_cast<char>(std::toupper(*digits));
    }
    if (version != 0) end = fmt::format_to(end, FMT_COMPILE("-{}"), version);
    return {text.data(), end};
}

Ticket& Tickets::add(Ticket ticket, std::uint64_t random, bool is_v1) {
    if (books_.empty()) {
        books_ = is_v1 ? lengthened({}, books_letters, random) : RequestName::draw_books(random);
    }
    ticket.number = ++last_number_;
    if (ticket.books.empty()) ticket.books = books_;
    return put(std::move(ticket));
}

Ticket& Tickets::put(Ticket ticket) {
    if (free_places_.empty()) {
        free_places_.push_back(places_.size());
        places_.emplace_back();
    }
    const SerialMap::Place place = free_places_.back();
    free_places_.pop_back();
    by_number_.add(ticket.number, place);
    if (ticket.first_serial != 0) {
        auto& serials = by_name_[Trades::key_of(ticket.books)];
        if (!serials) serials = std::make_unique<Serials>();
        serials->places.add(serial_in(ticket.first_serial), place);
        ++serials->count;
    }
    touched_.note(ticket.number);
    return places_[place] = std::move(ticket);
}

void Tickets::erase(std::uint64_t number) {
    const Ticket& ticket = places_[free_places_.emplace_back(by_number_.find(number))];
    ids_.forget(number);
    by_number_.erase(number);
    touched_.note(number);
    if (ticket.first_serial == 0) return;
    const auto serials = by_name_.find(Trades::key_of(ticket.books));
    serials->second->places.erase(serial_in(ticket.first_serial));
    if (--serials->second->count == 0) by_name_.erase(serials);
}

std::string Tickets::id_of(const Ticket& ticket, std::uint64_t version) {
    return RequestName{ticket.books, ticket.first_serial != 0 ? ticket.first_serial : ticket.number,
                       version}
        .text();
}

Ticket* Tickets::touch(SerialMap::Place place) {
    if (place == SerialMap::none) return nullptr;
    touched_.note(places_[place].number);
    return &places_[place];
}

const Ticket* Tickets::find(std::uint64_t number) const {
    const SerialMap::Place place = by_number_.find(number);
    return place == SerialMap::none ? nullptr : &places_[place];
}

Ticket& Tickets::at(std::uint64_t number) {
    Ticket* ticket = find(number);
    INVARIANT(ticket != nullptr);
    return *ticket;
}

std::vector<std::reference_wrapper<const Ticket>> Tickets::all() const {
    std::vector<std::reference_wrapper<const Ticket>> tickets;
    by_number_.for_each(
        [&](auto, SerialMap::Place place) { tickets.emplace_back(places_[place]); });
    return tickets;
}

Ticket* Tickets::find(std::string_view books, std::uint64_t first_serial) {
    const auto serials = by_name_.find(Trades::key_of(books));
    return serials == by_name_.end() ? nullptr : touch(serials->second->places.find(first_serial));
}

Tickets::Named Tickets::find(std::string_view id) {
    const auto name = RequestName::parse(id);
    if (!name) return {};
    if (Ticket* ticket = find(name->books, serial_in(name->number))) return {ticket, name->version};
    Ticket* ticket = find(name->number);
    if (ticket == nullptr || ticket->first_serial != 0 || ticket->books != name->books) return {};
    return {ticket, name->version};
}

bool Tickets::set_venue_id(Ticket& ticket, const std::string& venue_id) {
    if (venue_id.empty() || venue_id == ticket.venue_id) return false;
    if (follows_v5_) ids_.forget(ticket.number);
    ticket.venue_id = venue_id;
    return add_venue_id(ticket, venue_id);
}

bool Tickets::add_venue_id(const Ticket& ticket, const std::string& venue_id) {
    // An ended order's names are due to be forgotten, and a later order may have this one.
    return !venue_id.empty() && ticket.is_open() && ids_.add(ticket.number, venue_id);
}

void Tickets::add_late_venue_id(Instant now, const Ticket& ticket, const std::string& venue_id) {
    if (ticket.is_open() || venue_id.empty() || ids_.find(venue_id) != 0) return;
    ids_.add(ticket.number, venue_id);
    ids_.on_ended(now, ticket.number);
}

void Tickets::on_new_day() {
    ids_.forget_all();
    for (const Ticket& ticket : all()) add_venue_id(ticket, ticket.venue_id);
}

void Tickets::on_ended(Instant now, const Ticket& ticket) {
    settle(ticket);
    follows_v5_ ? ids_.forget(ticket.number) : ids_.on_ended(now, ticket.number);
    ended_.push_back(ticket.number);
    ++ended_end_;
    if (ended_.size() <= ended_max) return;
    if (const Ticket* soon = std::as_const(*this).find(ended_[2])) prefetch_whole(*soon);
    const Ticket* oldest = std::as_const(*this).find(ended_.front());
    ended_.pop_front();
    if (oldest != nullptr && oldest->filled > 0 && !follows_v2_) {
        filled_.push_back(oldest->number);
        if (filled_.size() <= ended_max) return;
        oldest = find(filled_.front());
        filled_.pop_front();
    }
    if (oldest == nullptr || oldest == &ticket || is_awaited(*oldest) || oldest->stops) return;
    erase(oldest->number);
}

void Tickets::forget_ended(const std::set<AccountId>& accounts) {
    for (const Ticket& ticket : all()) {
        if (accounts.contains(ticket.terms.request.account) && !ticket.is_open() &&
            ticket.stage != Stage::stray && !is_awaited(ticket) && !ticket.stops) {
            erase(ticket.number);
        }
    }
}

void Tickets::await(Instant now, const Ticket& ticket) {
    touched_.note(ticket.number);
    waits_.begin(now, ticket.number, /*in_any_order=*/!follows_v5_);
}

void Tickets::make_due(const Ticket& ticket) {
    touched_.note(ticket.number);
    waits_.make_due(ticket.number);
}

void Tickets::settle(const Ticket& ticket) {
    if (waits_.end(ticket.number)) touched_.note(ticket.number);
}

Ticket* Tickets::take_due(Instant now) { return find(waits_.take_due(now)); }

Tickets::Saved Tickets::save(bool with_tickets) const {
    if (!with_tickets) return {books_};
    Saved saved{books_, last_number_, {}, {ended_.begin(), ended_.end()}};
    for (const Ticket& ticket : all()) saved.tickets.push_back(ticket);
    saved.awaited = waits_.all();
    std::ranges::sort(saved.awaited);
    return saved;
}

void Tickets::restore(Instant now, Saved saved, std::uint32_t version) {
    follows_v2_ = version <= 2;
    follows_v5_ = version <= 5;
    for (const std::uint64_t number : saved.awaited)
        waits_.begin(now, number, /*in_any_order=*/!follows_v5_);
    books_ = std::move(saved.books);
    last_number_ = saved.last_number;
    ended_.assign(saved.ended.begin(), saved.ended.end());
    ended_end_ = ended_.size();
    if (!saved.tickets.empty()) oldest_books_ = saved.tickets.front().books;
    std::ranges::sort(saved.ended);
    for (Ticket& ticket : saved.tickets) {
        const std::uint64_t number = ticket.number;
        if (!ticket.is_open() && !std::ranges::binary_search(saved.ended, number)) {
            filled_.push_back(number);
        }
        const Ticket& kept = put(std::move(ticket));
        add_venue_id(kept, kept.venue_id);
    }
}

}  // namespace headroom::broker
