// Release 0.5 saved books.bin after begin(), and was then sent second_part(), which is part.bin.
#pragma once

#include "protocol/editions.h"
#include "venue/exchange_fixture.h"

namespace headroom::venue {

class Version8 : public ExchangeTest {
protected:
    // It ends with one edition, half of the next, and events that no ledger has confirmed.
    void begin() {
        request(
            {order(1, 10, {.fate = Fate::fill, .fill_quantity = 4}), order(2, 5), amend(3, 2, 6)});
        run_for(20ms);
        tell(ledger, CloseLogin{0, login, 0});
        tell(ledger, MassCancel{{{AccountId{0}, 0, money_max}}});
        run_for(20ms);
        const ContractsKnown founding = ContractsKnown::in(reference_);
        tell(ledger, EditionPart{{founding, 0}, amendments_since(after(1), founding)});
        tell(ledger, part(0));
    }
    [[nodiscard]] EditionPart second_part() const { return part(1); }

private:
    [[nodiscard]] Reference after(std::uint32_t editions) const {
        Reference revised = reference_;
        for (std::uint32_t number = 1; number <= editions; ++number) {
            Edition edition{.number = number};
            for (const InstrumentId id : {InstrumentId{0}, InstrumentId{1}}) {
                edition.contracts.push_back({id, number, reference_.contract(id)});
                edition.contracts.back().contract.scan_range = 0.2 * number;
            }
            revised.take(edition);
        }
        return revised;
    }
    [[nodiscard]] EditionPart part(std::uint32_t index) const {
        const ContractsKnown known = ContractsKnown::in(after(1));
        return {{known, index}, amendments_since(after(2), known, index, 1)};
    }
};

}  // namespace headroom::venue
