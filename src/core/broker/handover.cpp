#include "broker/handover.h"

#include "broker/tickets.h"
#include "protocol/tagged_serial.h"

namespace headroom::broker {
namespace {

constexpr Duration ask_interval = 50ms;
constexpr Duration gateway_patience = 300ms;
constexpr Duration venue_patience = 10s;
// A seventh of all that there are, so that a draw seldom has to be repeated.
constexpr std::size_t letters_avoided = 1 << 16;

}  // namespace

const std::string& Handover::give_letters(const venue::Login& login) {
    if (login.place >= letters_.size()) letters_.resize(login.place + 1);
    while (letters_[login.place].empty() && outlet_.sends_ahead()) {
        std::string drawn = RequestName::draw_books(host_.random());
        const auto recent = std::span(letters_).last(std::min(letters_.size(), letters_avoided));
        if (std::ranges::count(recent, drawn) == 0) letters_[login.place] = std::move(drawn);
        outlet_.hold_back();
    }
    return letters_[login.place];
}

std::uint64_t Handover::give_number(const venue::Login& login, const OrderRequest& order) {
    if (!outlet_.sends_ahead()) return number_of(login, order);
    const auto [tag, save] =
        blocks_.give(login.place, {order.connection, order.client_sequence}, outlet_.coming_save());
    outlet_.hold_next_order(save);
    return with_tag(order.serial, tag);
}

// With no block, only an earlier release can have sent it ahead.
std::uint64_t Handover::number_of(const venue::Login& login, const OrderRequest& order) const {
    const auto tagged = blocks_.find(login.place, {order.connection, order.client_sequence});
    return with_tag(order.serial,
                    tagged ? tagged->tag : tag_of(order.connection, order.client_sequence));
}

Handover::Doubt Handover::doubt_of(std::uint32_t login) {
    return {.end = logins_[login].requests_wanted + unsaved_requests_max};
}

void Handover::on_restart(Instant now) {
    restarted_at_ = now;
    has_been_up_ = false;
    if (doubts_.empty()) starts_before_doubts_ = starts_;
    for (std::uint32_t place = 0; place < letters_.size(); ++place) {
        const bool is_doubted = is_ahead_ || doubts_.contains(place);
        if (is_doubted && logins_[place].session && !letters_[place].empty()) {
            doubts_[place] = doubt_of(place);
        }
    }
    lost_.on_restart(is_ahead_);
    if (outlet_.may_let_cancels_pass() || !std::ranges::all_of(letters_, &std::string::empty))
        ++starts_;
}

void Handover::set_state(adapter::State state) {
    const bool is_up = state == adapter::State::up;
    has_been_up_ = has_been_up_ || is_up;
    is_ahead_ = is_up && outlet_.sends_ahead();
    if (is_ahead_) outlet_.hold_back();
}

void Handover::on_answer(const RequestsEnd& answer) {
    const venue::Login* login = logins_.find(answer.query.login);
    const auto found = login != nullptr ? doubts_.find(login->place) : doubts_.end();
    if (found == doubts_.end() || found->second.query != answer.query.id) return;
    Doubt& doubt = found->second;
    doubt.answer = doubt.answer.value_or(answer.end);
    if (doubt.is_last_query) doubt.end = std::min(doubt.end, answer.end);
}

void Handover::on_tick(Instant now) {
    std::erase_if(doubts_, [&](const auto& each) {
        const venue::Login& login = logins_[each.first];
        return !login.session || login.requests_wanted >= each.second.end;
    });
    std::erase_if(given_up_, [&](std::uint32_t place) { return !logins_[place].session; });
    if (doubts_.empty() || !lost_.any()) lost_.clear();
    if (!given_up_.empty() && lost_.any() && now >= complains_at_.value_or(now)) {
        if (complains_at_) host_.log(Severity::alert, lost_.text());
        complains_at_ = complains_at_ ? Instant::max() : now + venue_patience;
    }
    for (auto& [place, doubt] : doubts_) {
        if (doubt.query == 0 || (has_been_up_ && !doubt.is_last_query)) {
            doubt = {doubt.end, host_.random() | 1, now, has_been_up_};
        }
        if (doubt.answer || now < doubt.ask_at) continue;
        doubt.ask_at = now + ask_interval;
        host_.send(logins_[place].session->peer, RequestsQuery{logins_[place].id, doubt.query});
    }
}

bool Handover::awaits_gateways(Instant now) const {
    return std::ranges::any_of(doubts_, [&](const auto& each) {
        return !has_been_up_ && now - restarted_at_ < gateway_patience &&
               logins_[each.first].requests_wanted < each.second.answer.value_or(UINT64_MAX);
    });
}

bool Handover::give_up(const venue::Login& login) {
    if (!has_been_up_ || !awaits_venue(login)) return false;
    return given_up_.insert(login.place), true;
}

bool Handover::has_given_up(Incarnation login) const {
    return std::ranges::any_of(given_up_,
                               [&](std::uint32_t place) { return logins_[place].id == login; });
}

std::string Handover::complaint() const {
    return !given_up_.empty() && lost_.any() ? lost_.text() : "";
}

// The ticket of an order that has ended may have been forgotten.
bool Handover::is_unsaved(const RequestName& name) {
    const std::uint64_t serial = serial_in(name.number);
    for (auto& [place, doubt] : doubts_) {
        if (letters_[place] != name.books || !logins_[place].session) continue;
        const venue::RecentOrders& recent = *logins_[place].recent;
        if (doubt.saved_serials.empty()) {
            recent.visit_last(recent.size(), [&serials = doubt.saved_serials](auto entry, auto) {
                serials.push_back(entry.serial);
            });
            std::ranges::sort(doubt.saved_serials);
        }
        return serial > recent.forgotten_serial() &&
               !std::ranges::binary_search(doubt.saved_serials, serial);
    }
    return false;
}

bool Handover::may_have_gone(const venue::Login& login) const {
    const auto doubt = doubts_.find(login.place);
    return doubt != doubts_.end() && login.requests_wanted < doubt->second.end;
}

bool Handover::may_be_repeated(Instant now, std::string_view id) const {
    return now - restarted_at_ < lease_term_ + gateway_patience &&
           std::ranges::any_of(
               doubts_, [&](const auto& each) { return id.starts_with(letters_[each.first]); });
}

bool Handover::park(const adapter::Event& event, Price stop_price) {
    const auto name = RequestName::parse(event.id);
    for (const auto& [place, doubt] : doubts_) {
        if (!name || letters_[place] != name->books) continue;
        parked_.push_back({place, serial_in(name->number), {event, stop_price}});
        return true;
    }
    const auto earlier = std::ranges::find_if(parked_, [&](const Parked& each) {
        return !event.venue_id.empty() && each.report.event.venue_id == event.venue_id;
    });
    if (name || earlier == parked_.end()) return false;
    parked_.push_back({earlier->login, earlier->serial, {event, stop_price}});
    return true;
}

std::vector<Handover::Parked> Handover::take_parked(
    const std::function<bool(const Parked&)>& is_wanted) {
    std::vector<Parked> taken;
    for (Parked& each : std::exchange(parked_, {})) {
        const bool stays = doubts_.contains(each.login) && !is_wanted(each);
        (stays ? parked_ : taken).push_back(std::move(each));
    }
    return taken;
}

Handover::Saved Handover::save(bool with_names) const {
    Saved saved{.parked = parked_,
                .starts = starts_,
                .is_ahead = is_ahead_,
                .lost = lost_.save(outlet_.sending()),
                .given_up = {given_up_.begin(), given_up_.end()},
                .starts_before_doubts = starts_before_doubts_};
    if (with_names) {
        saved.letters = letters_;
        saved.letters.resize(logins_.size());
        saved.blocks = {blocks_.all().begin(), blocks_.all().end()};
    }
    for (const auto& [place, doubt] : doubts_) saved.doubted.push_back(place);
    return saved;
}

void Handover::restore(Saved saved) {
    letters_ = std::move(saved.letters);
    letters_.resize(logins_.size());
    blocks_.restore(saved.blocks);
    parked_ = std::move(saved.parked);
    starts_ = saved.starts;
    is_ahead_ = saved.is_ahead;
    lost_.restore(saved.lost);
    starts_before_doubts_ = saved.starts_before_doubts;
    for (const std::uint32_t place : saved.given_up) {
        if (place < logins_.size()) given_up_.insert(place);
    }
    for (const std::uint32_t place : saved.doubted) {
        if (place < logins_.size()) doubts_[place] = doubt_of(place);
    }
}

}  // namespace headroom::broker
