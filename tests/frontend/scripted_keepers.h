// Keepers that save when a test lets them. tests/journal has the real ones.
#pragma once

#include <map>

#include "fix/keepers.h"

namespace headroom::frontend {

class ScriptedKeepers final : public fix::Keepers {
public:
    using State = fix::SessionJournal::State;

    struct Journal {
        std::vector<Buffer> entries;
        std::size_t dropped = 0;
        std::size_t saved = 0;
        int takeovers = 0;

        [[nodiscard]] std::size_t bytes() const {
            std::size_t sum = 0;
            for (std::size_t index = dropped; index < entries.size(); ++index) {
                sum += entries[index].size();
            }
            return sum;
        }
    };

    // What was not saved is lost.
    std::unique_ptr<fix::SessionJournal> take(const fix::SessionName& name,
                                              bool may_begin) override {
        if (!may_begin && !journals.contains(name.journal())) {
            return std::make_unique<Hold>(*this, nullptr, State::absent);
        }
        if (refusal) return std::make_unique<Hold>(*this, nullptr, *refusal);
        Journal& journal = journals[name.journal()];
        journal.entries.resize(journal.saved);
        ++journal.takeovers;
        return std::make_unique<Hold>(*this, &journal, State::held);
    }
    std::future<std::vector<journal::JournalId>> list() override {
        return std::async(std::launch::deferred, [this] {
            std::vector<journal::JournalId> ids;
            for (const auto& [id, journal] : journals) {
                if (journal.bytes() != 0) ids.push_back(id);
            }
            return ids;
        });
    }
    void seal(Incarnation incarnation) override { sealed.push_back(incarnation); }

    // Those that have been sent.
    void save() {
        for (auto& [name, journal] : journals) journal.saved = journal.entries.size();
    }

    bool follows_accepted_loss = false;
    bool holds_syncs = false;
    std::optional<State> refusal;
    std::optional<journal::JournalId> away;  // It is neither taken nor saved.
    std::map<journal::JournalId, Journal> journals;
    std::vector<Incarnation> sealed;

private:
    class Hold final : public fix::SessionJournal {
    public:
        Hold(ScriptedKeepers& keepers, Journal* journal, State state)
            : keepers_(keepers),
              journal_(journal),
              state_(state),
              takeover_(journal != nullptr ? journal->takeovers : 0),
              inherited_(journal != nullptr ? journal->saved : 0) {}

        [[nodiscard]] State state() const override {
            if (is_away() && !was_read_) return State::taking;
            return journal_ != nullptr && journal_->takeovers != takeover_ ? State::lost : state_;
        }
        [[nodiscard]] std::vector<Buffer> take_earlier() override {
            was_read_ = true;
            return {journal_->entries.begin() + static_cast<std::ptrdiff_t>(journal_->dropped),
                    journal_->entries.end()};
        }
        void append(std::shared_ptr<fix::Entry> entry) override {
            if (state() != State::held) return;
            const Bytes packed = entry->pack();
            journal_->entries.emplace_back(packed.begin(), packed.end());
            if (!keepers_.holds_syncs && !is_away()) journal_->saved = journal_->entries.size();
        }
        [[nodiscard]] journal::Index saved() const override {
            return state() == State::held ? journal_->saved - inherited_ : 0;
        }
        [[nodiscard]] bool follows_accepted_loss() const override {
            return keepers_.follows_accepted_loss;
        }
        void drop_before(journal::Index entry) override {
            journal_->dropped = inherited_ + entry - 1;
        }

    private:
        [[nodiscard]] bool is_away() const {
            return keepers_.away && journal_ == &keepers_.journals[*keepers_.away];
        }

        ScriptedKeepers& keepers_;
        bool was_read_ = false;
        Journal* journal_;
        State state_;
        int takeover_;
        std::size_t inherited_;
    };
};

}  // namespace headroom::frontend
