// No request is acted on as anything but what it says.
#include <gmock/gmock.h>

#include "frontend/fix_rig.h"
#include "protocol/passed_fields.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;

const std::string sale_terms = "1=A0|55=XYZ|54=2|40=2|44=4.2|38=10|";

class FixFields : public testing::Test, public FixRig {
protected:
    FixFields() {
        log_on();
        replies();
    }
    std::string text_for(char type, const std::string& fields) {
        send(type, fmt::format("11=n{}|{}", sequence, fields));
        return replies({58}).at(0);
    }
    void open_order(const std::string& name, const std::string& fields = sale_terms) {
        send('D', "11=" + name + "|" + fields);
        backend->acknowledge();
        EXPECT_THAT(replies({150}), ElementsAre("8 A", "8 0"));
    }
};

TEST_F(FixFields, AnOptionNamedByItsRootIsNotTradedAsTheStock) {
    EXPECT_EQ(text_for('D', sale_terms + "167=OPT|461=OCXXXX|201=1|202=100|200=202703|"),
              "8 block: invalid_order; XYZ has no option with these terms");
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixFields, AFieldThatIsNotHonouredIsRefusedOnEveryKindOfRequest) {
    open_order("a");
    for (const std::string field : {"19=x", "21=3", "63=1", "65=PR", "78=2|79=x|79=y", "140=4",
                                    "107=ESH7", "152=100", "231=10", "388=0", "389=0.05", "423=9",
                                    "516=50", "841=0", "854=0", "4999=x", "9622=0.05", "20004=1"}) {
        const std::string named = field.starts_with("78=")
                                      ? "unsupported tags 78, 79"
                                      : "unsupported tag " + field.substr(0, field.find('='));
        EXPECT_EQ(text_for('D', sale_terms + field + "|"), "8 block: invalid_order; " + named);
        EXPECT_EQ(text_for('G', fmt::format("41=a|{}{}|", sale_terms, field)), "9 " + named);
        EXPECT_EQ(text_for('F', "41=a|" + field + "|"), "9 " + named);
    }
    send('D', "128=ELSEWHERE|11=b|" + sale_terms);
    EXPECT_THAT(replies({58}), ElementsAre(EndsWith("unsupported tag 128")));
    EXPECT_EQ(backend->checked.size(), 1);
    EXPECT_THAT(backend->cancelled, IsEmpty());
}

TEST_F(FixFields, InstructionsThatAddNoRiskGoOnUnread) {
    const std::vector<std::pair<std::string, std::string>> kept{
        {"40=2|18=f|110=100|7928=A1|1031=Y|", "18=f|110=100|1031=Y|7928=A1"},
        {"40=P|18=Q 6 M|211=-0.01|", "18=6 M|40=P|211=-0.01"},
        {"40=2|111=0|110=0|18=6|", "111=0"},
        {"40=2|386=2|336=PRE|336=CORE|204=0|", "204=0|386=2|336=PRE|336=CORE"}};
    for (const auto& [given, passed] : kept) {
        open_order(fmt::format("n{}", sequence), "1=A0|55=XYZ|54=1|38=1|44=9|" + given);
        EXPECT_EQ(text_of(backend->labels.back().fields), passed);
        EXPECT_EQ(backend->checked.back().price, price_near(9));
    }
    EXPECT_THAT(text_for('D', sale_terms + "7928=A|7928=B|"), EndsWith("tag 7928 is repeated"));
    EXPECT_THAT(text_for('q', "530=7|336=PRE|"), EndsWith("unsupported tag 336"));
}

TEST_F(FixFields, AValueThatIsNotHonouredIsRefused) {
    EXPECT_THAT(text_for('D', sale_terms + "77=R|"), EndsWith("PositionEffect(77) must be O or C"));
    EXPECT_THAT(text_for('D', "1=A0|55=XYZ|54=1|40=1|44=9|38=1|"),
                EndsWith("a market order can't have a Price(44)"));
    EXPECT_THAT(text_for('D', "1=A0|55=XYZ|54=8|40=1|38=1|"), EndsWith("1, 2, 5 or 6"));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixFields, ASecurityTypeMustBeTheSymbols) {
    EXPECT_THAT(text_for('D', sale_terms + "167=FUT|"),
                EndsWith("SecurityType(167) is FUT, but XYZ is a stock"));
    EXPECT_THAT(backend->checked, IsEmpty());
    open_order("a", sale_terms + "167=CS|");
    EXPECT_EQ(text_for('F', "41=a|167=OPT|"), "9 SecurityType(167) is OPT, but XYZ is a stock");
    EXPECT_THAT(backend->cancelled, IsEmpty());
}

TEST_F(FixFields, HarmlessFieldsPass) {
    send('D', "50=desk|115=fund|11=a|" + sale_terms +
                  "21=1|58=x|59=0|60=20270115-12:00:00.123456|63=0|77=O|110=0|114=N|528=A|1028=N|");
    EXPECT_THAT(replies(), ElementsAre("8 a A A"));
}

TEST_F(FixFields, AChangeThatDescribesAnotherOrderIsRefused) {
    open_order("other");
    const std::string other = last[37];
    open_order("a");
    EXPECT_EQ(text_for('F', "41=a|55=ABC|"), "9 Symbol(55) is not the order's");
    EXPECT_EQ(text_for('F', "41=a|1=A1|"), "9 Account(1) is not the order's");
    EXPECT_EQ(text_for('F', "41=a|54=1|"), "9 Side(54) is not the order's");
    EXPECT_EQ(text_for('F', "41=a|37=" + other + "|"), "9 OrderID(37) is another order's");
    EXPECT_THAT(backend->cancelled, IsEmpty());
}

TEST_F(FixFields, AShortSaleKeepsItsMarkThroughAReplacement) {
    open_order("plain");
    open_order("short", "1=A0|55=XYZ|54=5|40=1|38=1|");
    open_order("exempt", "1=A0|55=XYZ|54=6|40=1|38=1|");
    EXPECT_EQ(last[54], "6");
    EXPECT_EQ(text_for('G', "41=short|55=XYZ|54=2|40=1|38=2|"), "9 Side(54) is not the order's");
    send('G', "11=more|41=short|55=XYZ|54=5|40=1|38=2|");
    send('F', "11=none|41=exempt|54=2|");
    EXPECT_THAT(replies({150, 54}), ElementsAre("8 E 5", "8 6 6"));
    std::vector<ShortSale> marks;
    for (const Order& order : backend->checked) {
        EXPECT_EQ(order.side, Side::sell);
        marks.push_back(order.short_sale);
    }
    EXPECT_THAT(marks, ElementsAre(ShortSale::none, ShortSale::short_sale, ShortSale::exempt,
                                   ShortSale::short_sale));
}

TEST_F(FixFields, APriceIsNeverRounded) {
    for (const std::string price : {"1.0067125", "0.0000000004", "1.0000000000000000000000001"}) {
        EXPECT_THAT(text_for('D', "1=A0|55=XYZ|54=1|40=2|38=1|44=" + price + "|"),
                    EndsWith("Price(44) has more than 6 decimals, and is never rounded"));
    }
    EXPECT_THAT(text_for('D', "1=A0|55=XYZ|54=1|40=2|38=1|44=99999999999999999999|"),
                EndsWith("Price(44) is too large"));
    EXPECT_THAT(backend->checked, IsEmpty());
    open_order("a", "1=A0|55=XYZ|54=1|40=2|38=1|44=0.006712000|");
    EXPECT_EQ(backend->checked.at(0).price, Price{6712});
    open_order("b", "1=A0|55=XYZ|54=1|40=2|38=1|44=0.0067125|");
    EXPECT_EQ(backend->checked.at(1).price, price_of_billionths(6'712'500));
}

}  // namespace
}  // namespace headroom::frontend
