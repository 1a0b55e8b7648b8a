package dev.bobbin.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementSplitterTest {
    @Test
    void ignoresSemicolonsInLiteralsIdentifiersAndComments() {
        assertThat(StatementSplitter.split("select 'a;''b' \"c;\" /* ; */ -- ;\n;; select 2")
                        .listAll())
                .containsExactly("select 'a;''b' \"c;\" /* ; */ -- ;", "select 2");
    }

    @Test
    void anOpenLiteralOrCommentContinues() {
        assertThat(StatementSplitter.split("select 1; select 'a;"))
                .isEqualTo(new StatementSplitter(List.of("select 1"), "select 'a;"));
        assertThat(StatementSplitter.split("/* a;").remainder()).isEqualTo("/* a;");
    }

    @Test
    void aTrailingCommentIsNotAStatement() {
        assertThat(StatementSplitter.split("select 1; -- done").listAll()).containsExactly("select 1");
    }

    @Test
    void aCarriageReturnEndsAComment() {
        assertThat(StatementSplitter.split("-- first\rselect 1;\rselect 2").listAll())
                .containsExactly("-- first\rselect 1", "select 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH FUNCTION f(x int) RETURNS int BEGIN DECLARE y int; SET y = CASE x WHEN 1 THEN 2 END; RETURN y; END SELECT f(1)",
                "with function f() returns int begin if true then begin return 1; end; end if; a: loop leave a; end loop; return 2; end, function g() returns int begin return 3; end select f()",
                "WITH FUNCTION f(begin int) RETURNS int RETURN begin SELECT begin FROM t",
                "WITH FUNCTION f(x int) RETURNS ROW(begin int, finish int) RETURN ROW(x, x) SELECT f(1).finish",
                "WITH FUNCTION f(begin int) RETURNS ROW(begin int) BEGIN RETURN ROW(CASE WHEN true THEN begin ELSE begin END); END SELECT f(1)",
                "WITH FUNCTION f(begin int) RETURNS varchar BEGIN RETURN json_object('a': begin); END SELECT f(4)",
                "SELECT function, count(*) returns, begin FROM t",
                "SELECT function, count(*) returns, 1 FROM t",
                "SELECT begin, returns FROM t"
            })
    void keepsAFunctionBodyInItsStatement(String sql) {
        assertThat(StatementSplitter.split(sql + "; select 2;").statements()).containsExactly(sql, "select 2");
    }
}
