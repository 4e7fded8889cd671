#include "venue/logins.h"

#include <bit>

namespace headroom::venue {

Slot Login::find(std::uint64_t serial) const {
    static_assert(no_slot == SerialMap::none);
    return slots ? slots->find(serial) : no_slot;
}

void Login::free_unused() {
    if (!session && open_orders == 0) slots.reset();
}

Login& Logins::named(Incarnation id) {
    const auto [found, is_new] = places_.try_emplace(id, size());
    if (!is_new) return logins_[found->second];
    open_.push_back(size());
    Login& login = logins_.emplace_back(Login{.id = id, .place = size()});
    login.session = std::make_unique<Session>(Session{{Role::gateway, gateway_of(id)}});
    login.recent = std::make_unique<RecentOrders>();
    return login;
}

const Login* Logins::find(Incarnation id) const {
    const auto found = places_.find(id);
    return found == places_.end() ? nullptr : &logins_[found->second];
}

void Logins::close(Login& login, std::uint32_t shard) {
    std::erase(open_, login.place);
    login.session.reset();
    login.shards_answered |= 1U << shard;
    if (std::popcount(login.shards_answered) == static_cast<int>(shards_)) login.recent.reset();
    login.free_unused();
}

void Logins::flush(Instant now, Host& host) {
    for (const std::uint32_t place : open_) {
        const Login& login = logins_[place];
        Session& session = *login.session;
        batch_.login = login.id;
        batch_.requests_wanted = login.requests_wanted;
        for (;;) {
            batch_.first = session.reports.take_batch(now, batch_.reports);
            if (batch_.reports.empty() && !session.owes_answer) break;
            host.send(session.peer, batch_);
            session.owes_answer = false;
            session.answered_at = now;
        }
    }
}

std::uint64_t Logins::unconfirmed_reports() const {
    std::uint64_t count = 0;
    for (const std::uint32_t place : open_) {
        count += logins_[place].session->reports.unconfirmed().size();
    }
    return count;
}

std::vector<Logins::Saved> Logins::save() const {
    std::vector<Saved> all;
    for (const Login& login : logins_) {
        Saved& saved =
            all.emplace_back(Saved{login.id, login.shards_answered, login.requests_wanted});
        if (login.recent) saved.recent = login.recent->save();
        if (!login.session) continue;
        const StreamSender<Report>& reports = login.session->reports;
        saved.first_report = reports.first();
        saved.reports.assign(reports.unconfirmed().begin(), reports.unconfirmed().end());
    }
    return all;
}

std::vector<RecentOrders::Amends> Logins::save_amends() const {
    std::vector<RecentOrders::Amends> all(logins_.size());
    for (const Login& login : logins_) {
        if (login.recent) all[login.place] = login.recent->save_amends();
    }
    return all;
}

void Logins::restore(Instant now, const Saved& saved, const RecentOrders::Amends& amends) {
    Login& login = named(saved.id);
    login.requests_wanted = saved.requests_wanted;
    if (login.session) {
        login.session->reports = {saved.first_report, saved.reports};
        login.session->heard_at = now;
    }
    if (login.recent) login.recent->restore(now, saved.recent, amends);
    for (std::uint32_t shard = 0; shard < shards_; ++shard) {
        if (saved.shards_answered >> shard & 1) close(login, shard);
    }
}

}  // namespace headroom::venue
