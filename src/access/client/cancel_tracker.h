// A client's cancels that have had no outcome yet, so that no break loses one. It has no I/O.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "headroom/types.h"

namespace headroom::client {

class CancelTracker {
public:
    // One whose order filled, or ended under another token, stays until this many have followed.
    static constexpr std::size_t cancels_max = 1 << 18;

    struct Sent {
        Token token;
        AccountId account = any_account;
        Connection connection;
    };

    // `first` is the token that the order began with, here and below.
    void on_sent(const Sent& cancel, const Token& first) {
        on_outcome(cancel.token);
        spare_.erase(cancel.token);
        numbers_[cancel.token] = ++number_;
        sent_[number_] = cancel;
        if (sent_.size() > cancels_max) on_outcome(Token(sent_.begin()->second.token));
        if (cancel.connection.incarnation != cancel.token.incarnation) note_foreign(first);
    }
    // An order that is cancelled through another gateway is reported by its own too, if that lives.
    // True for a `cancelled` report that is not the first.
    bool is_told_already(const Token& first) {
        const auto found = foreign_.find(first);
        return found != foreign_.end() && std::exchange(found->second, true);
    }
    // A listener that hears of an amend after the cancel would wait for the new token's end.
    void on_amended(const Token& first) {
        if (const auto found = foreign_.find(first); found != foreign_.end()) found->second = false;
    }
    void on_outcome(const Token& token) {
        const auto number = numbers_.extract(token);
        if (!number) return;
        sent_.erase(number.mapped());
        due_.erase(number.mapped());
    }
    // From a connection that has been given up. False if the cancel has had its outcome.
    bool on_late_answer(const Token& token, Connection connection) {
        const auto number = numbers_.find(token);
        if (number == numbers_.end()) return false;
        if (sent_.at(number->second).connection != connection) spare_.insert(token);
        return true;
    }
    // True, once, for the answer to a repeat that such a late answer has overtaken.
    bool is_spare(const Token& token) { return spare_.erase(token) != 0; }
    void on_break(Connection connection) {
        for (const auto& [number, cancel] : sent_) {
            if (cancel.connection == connection) due_.emplace(number, false);
        }
    }
    // It is due again once its order can no longer arrive. False if it is not known.
    bool postpone(const Token& token) {
        const auto number = numbers_.find(token);
        if (number != numbers_.end()) due_[number->second] = true;
        return number != numbers_.end();
    }
    // Those to send again. `may_arrive` says whether orders of an incarnation still can.
    [[nodiscard]] std::vector<Sent> due(const auto& may_arrive) const {
        std::vector<Sent> cancels;
        for (const auto& [number, is_postponed] : due_) {
            const Sent& cancel = sent_.at(number);
            if (!is_postponed || !may_arrive(cancel.token.incarnation)) cancels.push_back(cancel);
        }
        return cancels;
    }

private:
    void note_foreign(const Token& token) {
        if (foreign_.emplace(token, false).second) foreign_by_age_.push_back(token);
        if (foreign_by_age_.size() <= cancels_max) return;
        foreign_.erase(foreign_by_age_.front());
        foreign_by_age_.pop_front();
    }

    std::uint64_t number_ = 0;
    std::map<std::uint64_t, Sent> sent_;
    std::map<Token, std::uint64_t> numbers_;
    std::map<std::uint64_t, bool> due_;  // True for one that is postponed.
    std::set<Token> spare_;
    std::map<Token, bool> foreign_;  // True once it has been reported as cancelled.
    std::deque<Token> foreign_by_age_;
};

}  // namespace headroom::client
