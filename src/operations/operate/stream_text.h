// The stream's records as lines of JSON, with the names of their accounts and instruments.
#pragma once

#include "operate/holders.h"
#include "stream/merger.h"

namespace headroom::operate {

class StreamText final : public stream::Sink {
public:
    explicit StreamText(Session& session) : session_(session) {}

    void on_decision(const records::Record& record, stream::Source source) override;
    void on_fill(const stream::Fill& fill) override;
    void on_gap(journal::JournalId journal) override;

    [[nodiscard]] std::size_t size() const { return page_.size(); }
    // Ends it with a line that has the cursor. Fails if a name could not be looked up.
    Result<std::string> take_page(std::string_view cursor);

private:
    void begin(std::string_view type, std::int64_t wall_us);
    void add_raw(std::string_view name, std::string_view value);
    void add_number(std::string_view name, std::int64_t number);
    void add_text(std::string_view name, std::string_view text);  // Unless it is empty.
    void add_names(AccountId full, InstrumentId instrument, bool is_denial);
    void add_handling(const Handling& handling);
    void add_labels(const records::Record& record);
    void refresh_names();
    AccountId holder_for(const stream::Fill& fill);

    Session& session_;
    std::string page_;
    Result<> status_;
    Instant refresh_at_;
    std::shared_ptr<const Reference> recalled_;  // The last that was given every former name.
    Holders holders_{session_};
    bool has_asked_ = false;  // These two are for this page.
    std::set<std::pair<AccountId, InstrumentId>> nameless_;
    std::int64_t second_ = -1;
    std::string time_;  // In that second.
};

struct LastCursor {
    std::string cursor;
    std::size_t end = 0;  // Of its line.
};
std::optional<LastCursor> last_cursor_in(std::string_view pages);

}  // namespace headroom::operate
